"""Searches in the source of the tests."""

import re

from harness.commands import SOURCE_DIRECTORY


def find_in_tests(file_pattern, pattern):
    return [match for path in (SOURCE_DIRECTORY / "tests").rglob(file_pattern)
            for match in re.findall(pattern, path.read_text(), re.M)]
