#!/bin/bash
# Usage: run_mutations.sh JOBS [PATCH...]
# Applies each deliberate bug to a copy of the sources, and requires a simulator seed that fails with
# it and passes without it. MAX_SEEDS bounds the search.
# SAMPLE_SIZE selects that many patches, different ones for each commit. A sample omits those whose
# description ends in "(rare)", which need too many seeds.
set -euo pipefail

jobs=${1:?usage: run_mutations.sh JOBS [PATCH...]}
shift
root=$(cd "$(dirname "$0")/../.." && pwd)
copy=$root/build/mutation
simulator=$copy/build/release/vrlog-simulator
[ $# -gt 0 ] || set -- "$root"/tests/mutation/*.patch
if [ -n "${SAMPLE_SIZE:-}" ]; then
  mapfile -t patches < <(grep --files-without-match '(rare)$' "$@")
  patches+=("${patches[@]}")
  first_index=$(($(git -C "$root" rev-list --count HEAD) % (${#patches[@]} / 2)))
  set -- "${patches[@]:first_index:SAMPLE_SIZE}"
fi

build_simulator() {
  ninja -C "$copy/build/release" -j "$jobs" vrlog-simulator >"$copy/build.log" ||
    { cat "$copy/build.log"; exit 1; }
}

rm -rf "$copy"
mkdir -p "$copy/tests"
cp -r "$root"/{CMakeLists.txt,CMakePresets.json,cmake,src} "$copy"
rm -r "$copy/src/cli"
cp -r "$root"/tests/{environment,simulation} "$copy/tests"
# With paths relative to the copy, ccache has the objects of the checkout's own build.
export CCACHE_BASEDIR=$copy CCACHE_NOHASHDIR=1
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
