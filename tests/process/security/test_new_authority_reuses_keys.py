"""A new CA certifies no key of an earlier one, so replacing the CA withdraws every certificate."""

import pytest

from harness.commands import VRLOG, run_command

pytestmark = pytest.mark.bug(318)


@pytest.mark.parametrize("kept_file", ["ca.key", "node-1.key", "admin.key"])
def test_directory_with_an_earlier_key_is_refused(tmp_path, kept_file):
    for arguments in (["ca"], ["node", 1], ["admin"]):
        run_command(VRLOG, "cert", *arguments, "--dir", tmp_path)
    for path in tmp_path.iterdir():
        if path.name != kept_file:
            path.unlink()
    result = run_command(VRLOG, "cert", "ca", "--dir", tmp_path, expected_status=1)
    assert f"{kept_file} is a key of an earlier CA" in result.stderr
    assert [path.name for path in tmp_path.iterdir()] == [kept_file]
