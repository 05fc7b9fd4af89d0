#!/bin/bash
# Usage: build_package.sh BUILD_DIRECTORY OUTPUT_DIRECTORY
# Writes vrlog_<version>_<architecture>.deb.
set -euo pipefail
umask 022
packaging_directory=$(dirname "$(realpath "$0")")
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
root=$work_directory/debian/vrlog

DESTDIR=$root cmake --install "$1" --prefix /usr >/dev/null
# Symbols stay, so that a core dump has function names.
strip --strip-debug "$root/usr/lib/vrlog/vrlog" "$root/usr/bin/vrlog-bench"
gzip -9n "$root/usr/share/man/man1/vrlog.1"
install -D -m 0644 "$packaging_directory/node.toml" "$root/etc/vrlog/node.toml"
install -D -t "$root/DEBIAN" "$packaging_directory"/debian/{postinst,prerm,postrm}
echo /etc/vrlog/node.toml >"$root/DEBIAN/conffiles"

# dpkg-shlibdeps requires this file of a source package, and accepts an empty one.
touch "$work_directory/debian/control"
dependencies=$(cd "$work_directory" &&
  dpkg-shlibdeps -O "$root/usr/lib/vrlog/vrlog" "$root/usr/bin/vrlog-bench")
# `vrlog mirror` loads librdkafka at run time, which dpkg-shlibdeps does not see.
cat >"$root/DEBIAN/control" <<END
Package: vrlog
Version: $("$root/usr/bin/vrlog" version | awk 'NR == 1 { print $2 }')
Architecture: $(dpkg --print-architecture)
Maintainer: vrlog developers <root@localhost>
Installed-Size: $(du -sk "$root" | cut -f 1)
Depends: ${dependencies#*=}, passwd, librdkafka1 (>= 2.0)
Section: database
Priority: optional
Description: replicated, partitioned log that speaks the Kafka protocol
 Releases are kept side by side in /usr/lib/vrlog/releases. Installing one
 neither restarts a node nor changes the binary that it boots.
END

mkdir -p "$2"
dpkg-deb --build --root-owner-group -Zgzip -z6 "$root" "$2"
