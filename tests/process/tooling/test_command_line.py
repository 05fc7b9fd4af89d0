"""Commands that need no cluster."""

import json
import re

import pytest

from harness.commands import SOURCE_DIRECTORY, VRLOG, run_command

COMMANDS = {
    "node": "start upgrade drain decommission", "cluster": "init status verify",
    "topic": "create list describe alter delete", "storage": "check dump", "partition": "move",
    "upgrade": "status finalize revert pause resume abort", "rebalance": "plan start status pause",
    "dev": "up down stop kill start roll", "group": "list describe reset",
    "": "version produce consume",
}


def test_every_command_has_help():
    for group, names in COMMANDS.items():
        for name in names.split():
            words = [*group.split(), name]
            assert f"Usage: vrlog {' '.join(words)}" in run_command(VRLOG, *words, "--help").stdout


def test_version_reports_format_range_and_build(second_binary):
    first, second = (json.loads(run_command(binary, "version", "--json").stdout)
                     for binary in (VRLOG, second_binary))
    assert re.fullmatch(r"\d+\.\d+\.\d+", first["version"])
    assert 1 <= first["min_format_version"] <= first["max_format_version"]
    assert first["build_id"] != second["build_id"]


@pytest.mark.parametrize("arguments, message", [
    ("", "Subcommands"),
    ("topic", "describe"),
    ("topics list", "topics"),
    ("topic create", "NAME is required"),
    ("topic create a --partitions 0", "expected an integer from 1"),
    ("topic create a --config retention.ms", "KEY=VALUE"),
    ("cluster status --admin localhost", "host:port"),
    ("cluster status --timeout 5", "unit"),
    ("dev kill --dir cluster", "ID is required"),
    ("node start --node_id 1", "--node_id"),
])
def test_usage_error_exits_with_status_2(arguments, message):
    assert message in run_command(VRLOG, *arguments.split(), expected_status=2).stderr


@pytest.mark.parametrize("arguments",
                         ["cluster status --admin", "consume a --timeout=1s --bootstrap"])
def test_unreachable_address_exits_with_status_1(arguments, base_port):
    address = f"127.0.0.1:{base_port}"
    result = run_command(VRLOG, *arguments.split(), address, expected_status=1)
    assert f"{address}: Connection refused" in result.stderr


@pytest.mark.parametrize("line, message", [
    ("rak = 'a'", "node.toml:3: this release has no setting \"rak\"; the closest name is rack"),
    ("kafka_listen_address = '0.0.0.0:9092'", "--insecure"),
])
def test_invalid_configuration_exits_with_status_78(tmp_path, line, message):
    path = tmp_path / "node.toml"
    path.write_text(f"node_id = 1\ndata_directory = 'missing'\n{line}\n")
    result = run_command(VRLOG, "node", "start", "--config", path, expected_status=78)
    assert message in result.stderr


def test_packaged_configuration_is_valid_with_and_without_its_examples(tmp_path):
    text = (SOURCE_DIRECTORY / "packaging/node.toml").read_text()
    text = text.replace("/etc/vrlog", str(tmp_path))
    run_command(VRLOG, "cert", "ca", "--dir", tmp_path)
    run_command(VRLOG, "cert", "node", 1, "--dir", tmp_path, "--host=log1.example.com")
    path = tmp_path / "node.toml"
    for content, protocol in ((text, "PLAINTEXT"), (re.sub(r"(?m)^#(?=\w)", "", text), "SASL_SSL")):
        path.write_text(content)
        result = run_command(VRLOG, "node", "config", "--config", path, "--rack=b", "--json")
        settings = json.loads(result.stdout)
        assert (settings["kafka_security_protocol"], settings["rack"]) == (protocol, "b")


def test_configuration_reference_is_current():
    table = run_command(VRLOG, "generate", "settings").stdout
    assert (SOURCE_DIRECTORY / "docs/reference/configuration.md").read_text().endswith(table), (
        "run `make docs` to regenerate the table")


@pytest.mark.parametrize("line, expected", [
    ("vrlog cl", "cluster"),
    ("vrlog topic de", "describe delete demote"),
    ("vrlog topic create events --p", "--partitions"),
])
def test_completion_offers_commands_and_options(line, expected):
    script = run_command(VRLOG, "generate", "completion").stdout
    script += f"COMP_WORDS=({line}); COMP_CWORD={line.count(' ')}; _complete_vrlog\n"
    assert run_command("bash", input_text=script + "echo ${COMPREPLY[*]}").stdout == expected + "\n"
