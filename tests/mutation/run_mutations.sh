#!/bin/bash
# Usage: run_mutations.sh JOBS [PATCH...]
# Applies each deliberate bug to a copy of the sources, and requires a simulator seed that fails with
# it and passes without it. MAX_SEEDS bounds the search.
set -euo pipefail

jobs=${1:?usage: run_mutations.sh JOBS [PATCH...]}
shift
root=$(cd "$(dirname "$0")/../.." && pwd)
copy=$root/build/mutation
simulator=$copy/build/release/vrlog-simulator
[ $# -gt 0 ] || set -- "$root"/tests/mutation/*.patch

build_simulator() {
  ninja -C "$copy/build/release" -j "$jobs" vrlog-simulator >"$copy/build.log" ||
    { cat "$copy/build.log"; exit 1; }
}

rm -rf "$copy"
mkdir -p "$copy/tests"
cp -r "$root"/{CMakeLists.txt,CMakePresets.json,cmake,src} "$copy"
rm -r "$copy/src/cli"
cp -r "$root"/tests/{environment,simulation} "$copy/tests"
cmake -S "$copy" --preset release >/dev/null
build_simulator
cp "$simulator" "$copy/unchanged-simulator"

missed_count=0
for patch in "$@"; do
  name=$(basename "$patch" .patch)
  patch --quiet --directory "$copy" --strip 1 <"$patch"
  build_simulator
  patch --quiet --directory "$copy" --strip 1 --reverse <"$patch"
  "$simulator" --count "${MAX_SEEDS:-50000}" --jobs "$jobs" --max-failures 1 >"$copy/run.log" || true
  failure=$(sed -En '1{s/^FAILED --seed //;s/ [^ ]* CHECK\(.*\) failed://;p}' "$copy/run.log")
  seed=${failure%%:*}
  if [[ $seed =~ ^[0-9]+$ ]] && "$copy/unchanged-simulator" --seed "$seed" >/dev/null; then
    echo "caught $name by seed ${failure:0:160}"
  else
    echo "MISSED $name: $failure"
    missed_count=$((missed_count + 1))
  fi
done
echo "caught $(($# - missed_count)) of $# mutations"
[ "$missed_count" -eq 0 ]
