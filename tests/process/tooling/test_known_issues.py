"""The known issues and the numbered limits agree with the expected failures."""

import re

from harness.commands import SOURCE_DIRECTORY
from harness.scenarios.source_search import find_in_tests


def read_rows():
    """Returns the number and the column "Test" of each row."""
    text = "".join((SOURCE_DIRECTORY / "docs" / name).read_text()
                   for name in ("known-issues.md", "guarantees.md"))
    return re.findall(r"^\| (\d+) \|.*\| (.*) \|$", text, re.M)


def read_bugs_of_older_formats():
    """Returns the numbers of the line with the bugs that a finalize ends."""
    section = (SOURCE_DIRECTORY / "docs/known-issues.md").read_text()
    return re.search(r"ends these bugs.*: (.*)\.$", section, re.M)[1].split(", ")


def test_each_bug_is_listed_once():
    numbers = [number for number, _ in read_rows()] + read_bugs_of_older_formats()
    assert sorted(numbers) == sorted(set(numbers))


def test_rows_state_which_bugs_have_a_marked_test():
    marked_numbers = [*find_in_tests("test_*.py", r"mark\.known_bug\((\d{3,})"),
                      *find_in_tests("*_test.cpp", r"expect_known_bug\(\s*(\d{3,})")]
    rows = dict(read_rows())
    assert rows == dict.fromkeys(rows, "no") | dict.fromkeys(
        set(marked_numbers) - set(read_bugs_of_older_formats()), "yes")
