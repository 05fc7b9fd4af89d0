#!/bin/bash
# Usage: fetch_prometheus.sh OUTPUT_PATH
# Extracts the program that OUTPUT_PATH names, prometheus or promtool, from Debian's prometheus
# package. Installing the package would start a server.
set -euo pipefail

program=$(basename "$1")
mkdir -p "$(dirname "$1")"
if installed_path=$(command -v "$program"); then
  ln -sf "$installed_path" "$1"
  exit
fi
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
(cd "$work_directory" && apt-get download prometheus && dpkg-deb --extract prometheus_*.deb .)
install "$work_directory/usr/bin/$program" "$1"
