#!/bin/bash
# Usage: fetch_helm.sh OUTPUT_PATH
# Provides Helm, which Debian 12 lacks: the installed one, or else that of conda-forge.
set -euo pipefail

mkdir -p "$(dirname "$1")"
if ! installed_path=$(command -v helm); then
  prefix=$(realpath "$(dirname "$1")")/helm-environment
  micromamba create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge \
    kubernetes-helm
  installed_path=$prefix/bin/helm
fi
ln -sf "$installed_path" "$1"
