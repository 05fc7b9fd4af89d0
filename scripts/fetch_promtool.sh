#!/bin/bash
# Usage: fetch_promtool.sh OUTPUT_PATH
# Extracts promtool from Debian's prometheus package. Installing the package would start a server.
set -euo pipefail

mkdir -p "$(dirname "$1")"
if installed_path=$(command -v promtool); then
  ln -sf "$installed_path" "$1"
  exit
fi
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
(cd "$work_directory" && apt-get download prometheus && dpkg-deb --extract prometheus_*.deb .)
install "$work_directory/usr/bin/promtool" "$1"
