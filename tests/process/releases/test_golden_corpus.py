"""This build and each release read one another's bytes, and encode equal values equally."""

import shutil
import tarfile

import pytest

from harness.commands import VRLOG, run_command
from harness.releases.golden_corpus import (CLUSTER_SIZE, FIRST_RELEASES, LATER_RELEASES, SETTINGS,
                                            check_cluster, fill_cluster, get_cluster_archive,
                                            get_golden_path, start_golden_cluster)
from harness.releases.release_binaries import (OLDEST_FORMAT, OLDEST_RELEASE, PREVIOUS_FORMAT,
                                               PREVIOUS_RELEASE, get_newest_format)
from harness.scenarios.restores import confirm_until_recovered

for_each_released_format = pytest.mark.parametrize("version", sorted(FIRST_RELEASES))


@for_each_released_format
def test_released_schemas_are_unchanged(version):
    expected = set(get_golden_path(version, "schemas.txt").read_text().splitlines())
    actual = set(run_command(VRLOG, "format", "schemas", version).stdout.splitlines())
    changed_types = sorted({line.split()[0] for line in actual ^ expected})
    assert not changed_types, (
        f"format version {version} is released, and its schemas must not change. Add a format "
        "version, and restrict the change to it: see docs/internals/changing-formats.md")


@for_each_released_format
def test_every_type_has_equal_bytes_and_values_in_all_builds(version):
    samples = get_golden_path(version, "samples.txt").read_text()
    outputs = set()
    for binary in (VRLOG, PREVIOUS_RELEASE) if version <= PREVIOUS_FORMAT else (VRLOG,):
        assert run_command(binary, "format", "samples", version).stdout == samples, binary
        outputs.add(run_command(binary, "format", "decode", version, input_text=samples).stdout)
    assert [output.count("\n") for output in outputs] == [samples.count("\n")]


def replace_directories(cluster, archive_path, output_directory):
    cluster.run_dev("kill", *cluster.node_ids)
    for node_id in cluster.node_ids:
        shutil.rmtree(cluster.get_data_directory(node_id))
    with tarfile.open(archive_path) as archive:
        archive.extractall(output_directory)


def check_and_finalize(cluster, version):
    check_cluster(cluster, version)
    lines = cluster.consume_lines("lines")
    cluster.produce_lines("lines", ["before"])
    cluster.run_admin("upgrade", "finalize")
    cluster.produce_lines("lines", ["after"])
    assert cluster.consume_lines("lines") == [*lines, "before", "after"]
    cluster.run_admin("cluster", "verify")


@for_each_released_format
def test_this_build_serves_the_golden_directory(tmp_path, version):
    with start_golden_cluster(tmp_path, VRLOG) as cluster:
        replace_directories(cluster, get_golden_path(version, "data.tar.xz"),
                            cluster.get_node_directory(1))
        cluster.run_dev("up")
        cluster.wait_until_healthy()
        check_and_finalize(cluster, version)


@pytest.mark.parametrize("release_version, version", LATER_RELEASES.items())
def test_this_build_serves_the_cluster_of_each_other_release(tmp_path, release_version, version):
    with start_golden_cluster(tmp_path, VRLOG, CLUSTER_SIZE) as cluster:
        replace_directories(cluster, get_cluster_archive(release_version), cluster.directory)
        cluster.run_dev("start", *cluster.node_ids)
        # The nodes detect that their files are copies.
        confirm_until_recovered(cluster)
        check_and_finalize(cluster, version)


@pytest.mark.parametrize("version, binary", [
    *(pytest.param(version, PREVIOUS_RELEASE, id=f"previous-{version}")
      for version in range(1, PREVIOUS_FORMAT + 1)),
    pytest.param(OLDEST_FORMAT, OLDEST_RELEASE, id="oldest")])
def test_earlier_release_serves_a_directory_of_this_build(start_cluster, version, binary):
    cluster = start_cluster(1, "--binary", binary, **SETTINGS)
    cluster.run_dev("roll", "--binary", VRLOG)
    fill_cluster(cluster, version)
    cluster.run_dev("start", "--binary", binary, 1)
    check_cluster(cluster, version)


def test_newest_format_has_exactly_decodable_samples_of_every_type():
    version = get_newest_format()
    samples = run_command(VRLOG, "format", "samples", version).stdout
    schemas = run_command(VRLOG, "format", "schemas", version).stdout
    assert ({line.split(":")[0] for line in samples.splitlines()}
            == {line.split()[0] for line in schemas.splitlines()})
    output = run_command(VRLOG, "format", "decode", version, input_text=samples).stdout
    assert output.count("\n") == samples.count("\n") > 0
    for text in (samples.replace("\n", "00\n", 1), "vsr.Prepare:xyz", "unknown:00"):
        result = run_command(VRLOG, "format", "decode", version, input_text=text, expected_status=1)
        assert "line 1" in result.stderr
    run_command(VRLOG, "format", "schemas", version + 1, expected_status=1)


def test_newest_format_can_fill_a_golden_directory(start_cluster):
    cluster = start_cluster(1, **SETTINGS)
    fill_cluster(cluster, get_newest_format())
    cluster.run_dev("start", 1)
    check_cluster(cluster, get_newest_format())
