"""docs/guarantees.md names only tests and checks that exist, and it names every check."""

import fnmatch
import re

from harness.commands import SOURCE_DIRECTORY
from harness.faults.checker import CHECKS
from harness.scenarios.source_search import find_in_tests

NAME_PATTERNS = re.findall(r"`((?:test_|find_|[A-Z]\w+\.)[\w*]+)`",
                           (SOURCE_DIRECTORY / "docs/guarantees.md").read_text())
CHECK_NAMES = [check.__name__ for check in CHECKS]


def test_every_named_test_exists():
    names = [*CHECK_NAMES, *find_in_tests("test_*.py", r"^def (test_\w+)"),
             *map(".".join, find_in_tests("*.cpp", r"^TEST(?:_[FP])?\((\w+),\s+(\w+)"))]
    assert [pattern for pattern in NAME_PATTERNS if not fnmatch.filter(names, pattern)] == []


def test_every_check_enforces_a_guarantee():
    assert set(CHECK_NAMES) <= set(NAME_PATTERNS)
