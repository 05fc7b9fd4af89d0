#!/bin/bash
# Usage: install_packages.sh LIST_FILE...
# Installs the listed Debian packages that are missing, as root or with sudo.
set -euo pipefail

if ! command -v dpkg-query >/dev/null; then
  echo "dpkg-query not found: install the equivalents of the packages in $* yourself" >&2
  exit 0
fi

mapfile -t missing_packages < <(comm -23 <(sort -u "$@" | grep .) \
  <(dpkg-query --show --showformat '${db:Status-Status} ${Package},${Provides}\n' |
    sed -n 's/^installed //p' | tr ', ' '\n' | sort -u))
((${#missing_packages[@]} > 0)) || exit 0

apt_command=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet -o DPkg::Lock::Timeout=300)
((EUID == 0)) || apt_command=(sudo "${apt_command[@]}")
echo "Installing ${missing_packages[*]}"
"${apt_command[@]}" update
"${apt_command[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
