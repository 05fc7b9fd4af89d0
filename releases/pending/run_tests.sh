#!/bin/bash
# Usage: run_tests.sh [PYTEST_ARGUMENT...]
# Applies the series to a clone of HEAD in build/pending, and tests its releases.
set -euo pipefail
cd "$(dirname "$0")/../.."

export CCACHE_BASEDIR=${CCACHE_BASEDIR:-$PWD} CCACHE_NOHASHDIR=1
export GIT_COMMITTER_NAME=vrlog GIT_COMMITTER_EMAIL=vrlog@localhost
export JOBS=${JOBS:-$(scripts/count_jobs.sh 1 1536)}

rm -rf build/pending
git clone --quiet . build/pending
cd build/pending
releases/pending/apply_series.sh
cmake --build build/release --parallel "$JOBS" --target vrlog-bench-rdkafka
/usr/bin/python3 scripts/build_releases.py "$JOBS" --patches tests/compatibility/releases/patches
/usr/bin/python3 -m pytest --numprocesses "${TEST_JOBS:-$(scripts/count_jobs.sh 4 3072)}" \
  tests/compatibility/releases "$@"
