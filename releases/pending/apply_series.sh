#!/bin/bash
# Commits the series on the current branch, and writes releases.toml and the golden corpus.
set -euo pipefail
cd "$(dirname "$0")/../.."

git am --3way releases/pending/*.patch
for minor_version in 0 1 2; do
  cat >>releases.toml <<END

[[release]]
version = "1.$minor_version.0"
commit = "$(git rev-parse "HEAD~$((3 - minor_version))")"
min_format_version = 1
max_format_version = $((minor_version + 1))
END
done
make test-packages build releases
PYTHONPATH=tests /usr/bin/python3 tests/compatibility/releases/golden_corpus.py
