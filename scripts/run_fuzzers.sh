#!/bin/bash
# Usage: run_fuzzers.sh JOB_COUNT SECONDS
# Runs each fuzzer of the asan build. Corpora, logs and failing inputs stay in build/fuzz.
# FUZZ_SEED fixes the random seed.
set -euo pipefail

run_fuzzer() {
  local directory=build/fuzz/$2
  mkdir -p "$directory/corpus"
  if ! "build/asan/$2" -max_total_time="$1" -seed="${FUZZ_SEED:-0}" -artifact_prefix="$directory/" \
    "$directory/corpus" &>"$directory/log"; then
    tail -n 60 "$directory/log"
    return 1
  fi
  echo "$2: $(tail -n 1 "$directory/log")"
}
export -f run_fuzzer

basename --suffix .cpp tests/fuzz/*_fuzzer.cpp |
  xargs --max-procs "$1" --max-args 1 bash -c 'run_fuzzer "$@"' bash "$2"
