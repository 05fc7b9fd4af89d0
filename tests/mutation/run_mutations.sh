#!/bin/bash
# Usage: run_mutations.sh JOBS [PATCH...]
# Applies each deliberate bug to a copy of the sources, and requires a simulator seed that fails with
# it and passes without it. MAX_SEEDS bounds the search.
# A patch with a line "Scenario: TEST [TARGET]" must fail that test instead. TARGET is vsr_test,
# storage_test, kafka_test, control_test or scenarios_test, and defaults to the first.
set -euo pipefail

jobs=${1:?usage: run_mutations.sh JOBS [PATCH...]}
shift
root=$(cd "$(dirname "$0")/../.." && pwd)
copy=$root/build/mutation
simulator=$copy/build/release/vrlog-simulator
[ $# -gt 0 ] || set -- "$root"/tests/mutation/*.patch

build_target() {
  ninja -C "$copy/build/release" -j "$jobs" "$1" >"$copy/build.log" ||
    { cat "$copy/build.log"; exit 1; }
}

# Usage: build_mutant PATCH TARGET
build_mutant() {
  if [ ! -e "$copy/unchanged-$2" ]; then
    build_target "$2"
    cp "$copy/build/release/$2" "$copy/unchanged-$2"
  fi
  patch --quiet --backup --directory "$copy" --strip 1 <"$1"
  build_target "$2"
  # A reversed patch can match at another line, and every later mutant would then fail.
  find "$copy/src" -name '*.orig' | while read -r backup; do
    cp "$backup" "${backup%.orig}"
    rm "$backup"
  done
}

rm -rf "$copy"
mkdir -p "$copy/tests/unit"
cp -r "$root"/{CMakeLists.txt,CMakePresets.json,cmake,src} "$copy"
rm -r "$copy/src/cli"
cp -r "$root"/tests/{control_model,environment,scenarios,simulation} "$copy/tests"
# With paths relative to the copy, ccache has the objects of the checkout's own build.
export CCACHE_BASEDIR=$copy CCACHE_NOHASHDIR=1
cp -r "$root"/tests/unit/{vsr,storage,kafka,control,*.h} "$copy/tests/unit"
install -D -m 644 {"$root","$copy"}/tests/unit/partition/manual_host.h
cmake -S "$copy" --preset release >/dev/null

missed_count=0
for patch in "$@"; do
  name=$(basename "$patch" .patch)
  read -r scenario target <<<"$(sed -n 's/^Scenario: //p' "$patch")"
  if [ -n "$scenario" ]; then
    build_mutant "$patch" "${target:=vsr_test}"
    if ! "$copy/build/release/$target" --gtest_filter="$scenario" >"$copy/run.log" 2>&1 &&
      "$copy/unchanged-$target" --gtest_filter="$scenario" >/dev/null 2>&1; then
      echo "caught $name by $scenario"
    else
      echo "MISSED $name: $scenario"
      missed_count=$((missed_count + 1))
    fi
    continue
  fi
  build_mutant "$patch" vrlog-simulator
  "$simulator" --count "${MAX_SEEDS:-50000}" --jobs "$jobs" --max-failures 1 >"$copy/run.log" || true
  failure=$(sed -En '1{s/^FAILED --seed //;s/ [^ ]* CHECK\(.*\) failed://;p}' "$copy/run.log")
  seed=${failure%%:*}
  if [[ $seed =~ ^[0-9]+$ ]] && "$copy/unchanged-vrlog-simulator" --seed "$seed" >/dev/null; then
    echo "caught $name by seed ${failure:0:160}"
  else
    echo "MISSED $name: $failure"
    missed_count=$((missed_count + 1))
  fi
done
echo "caught $(($# - missed_count)) of $# mutations"
[ "$missed_count" -eq 0 ]
