#!/bin/bash
# Usage: lint.sh JOB_COUNT
# Runs every linter, and fails if any of them reports a problem. Needs a configured build/lint.
set -uo pipefail

list_files() { git ls-files --cached --others --exclude-standard -- "$@"; }

exit_status=0
list_files '*.cpp' '*.h' | xargs clang-format-19 --dry-run --Werror || exit_status=1
list_files '*.py' | xargs /usr/bin/python3 -m flake8 || exit_status=1
list_files '*.py' ':!tests/' |
  MYPYPATH=tests xargs /usr/bin/python3 -m mypy --follow-imports=silent || exit_status=1
if git grep -nE '^\s*(from|import) process\b' -- '*.py'; then
  echo "A module imports a test module. Move the helper to tests/harness." >&2
  exit_status=1
fi
list_files '*.cpp' | xargs /usr/bin/python3 scripts/run_clang_tidy.py "$1" || exit_status=1
exit "$exit_status"
