"""The marker known_bug excuses only the symptom of a bug, and nothing excuses a skip."""

import os
import re
import sys

import pytest

from harness.commands import SOURCE_DIRECTORY, run_command

MODULE_TEMPLATE = """
import pytest
from harness.symptoms import check_symptom

def raise_in_check(error=AssertionError()):
    with check_symptom():
        raise error

@pytest.fixture
def failing_setup():
    raise_in_check()

@pytest.fixture
def failing_teardown():
    yield
    raise_in_check()

pytestmark = [{markers}]

def test_case():
    {body}
"""
STRICT = "pytest.mark.known_bug(1)"


@pytest.mark.parametrize("markers, body, expected_outcomes", [
    (STRICT, "raise_in_check()", ["xfailed"]),
    (STRICT, "pass", ["failed"]),
    (STRICT, "assert False", ["failed"]),
    (STRICT, "raise_in_check(OSError())", ["failed"]),
    (STRICT, "pytest.skip()", ["failed"]),
    (f"{STRICT}, pytest.mark.usefixtures('failing_setup')", "pass", ["error"]),
    (f"{STRICT}, pytest.mark.usefixtures('failing_teardown')", "raise_in_check()",
     ["xfailed", "error"]),
    ("", "raise_in_check()", ["failed"]),
    ("pytest.mark.xfail", "raise_in_check()", ["failed"]),
    ("pytest.mark.skip", "pass", ["error"]),
    ("pytest.skip(allow_module_level=True)", "pass", ["error"]),
])
def test_reported_outcome(tmp_path, markers, body, expected_outcomes):
    tests_directory = SOURCE_DIRECTORY / "tests"
    (tmp_path / "conftest.py").write_text((tests_directory / "conftest.py").read_text())
    (tmp_path / "pytest.ini").write_text("[pytest]\nmarkers = known_bug\n")
    (tmp_path / "test_case.py").write_text(MODULE_TEMPLATE.format(markers=markers, body=body))
    result = run_command(sys.executable, "-m", "pytest", "-q", cwd=tmp_path, expected_status=None,
                         env={**os.environ, "PYTHONPATH": str(tests_directory)})
    assert re.findall(r"\b1 (\w+)", result.stdout.splitlines()[-1]) == expected_outcomes
    assert (result.returncode == 0) == (expected_outcomes in (["xfailed"], ["passed"]))
