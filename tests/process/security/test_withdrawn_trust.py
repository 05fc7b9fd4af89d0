"""A revocation or the removal of a CA takes effect, whatever the node's own TLS files hold."""

import shutil

import pytest

from harness.commands import VRLOG, run_command, wait_until


def run_cert(directory, *arguments):
    run_command(VRLOG, "cert", *arguments, "--dir", directory)


def install_file(target_path, *source_paths):
    """Replaces target_path atomically with the concatenation of source_paths."""
    temporary_path = target_path.with_suffix(".new")
    temporary_path.write_text("".join(path.read_text() for path in source_paths))
    temporary_path.replace(target_path)


def wait_for_log_event(cluster, node_id, event, count=1):
    wait_until(lambda: cluster.read_log(node_id).count(f"event={event}") >= count, event)


def is_first_certificate_accepted(cluster):
    """The cluster's TLS context keeps the first admin certificate and the first CA."""
    try:
        return "users" in cluster.call_node(1, "user.list")
    except OSError:
        return False


@pytest.mark.bug(3202)
@pytest.mark.parametrize("defect", ["wrong_key", "revoked", "foreign_authority"])
def test_revocation_applies_beside_a_refused_certificate(start_fault_cluster, tmp_path, defect):
    cluster = start_fault_cluster(1, 1, 1, is_secure=True)
    directory = shutil.copytree(cluster.tls_directory, tmp_path / "workstation")
    assert is_first_certificate_accepted(cluster)
    run_cert(directory, "revoke", directory / "admin.crt")
    run_cert(directory, "admin", "other")
    original_authority = shutil.copy(cluster.tls_directory / "ca.crt", tmp_path / "original.crt")
    if defect == "wrong_key":
        install_file(cluster.tls_directory / "node-1.key", directory / "admin-other.key")
    elif defect == "revoked":
        run_cert(directory, "revoke", directory / "node-1.crt")
    else:
        run_cert(tmp_path / "foreign", "ca")
        (directory / "ca.crt").write_text((directory / "ca.crt").read_text().replace(
            original_authority.read_text(), (tmp_path / "foreign/ca.crt").read_text()))
    install_file(cluster.tls_directory / "ca.crt", directory / "ca.crt")
    wait_for_log_event(cluster, 1, "certificates_not_reloaded")
    wait_until(lambda: not is_first_certificate_accepted(cluster), "the refusal", timeout=20)
    run_command(VRLOG, "user", "list", "--admin", cluster.admin, "--tls-ca-file",
                original_authority, "--tls-certificate-file", directory / "admin-other.crt",
                "--tls-key-file", directory / "admin-other.key")


@pytest.mark.bug(3203)
def test_peer_with_a_certificate_of_a_removed_authority_is_cut_off(start_fault_cluster, tmp_path):
    def get_liveness():
        result = cluster.query_admin("cluster", "status", node_id=1, expected_status=None)
        return [node["liveness"] for node in result.get("nodes", [])]

    cluster = start_fault_cluster(partition_count=1, is_secure=True)
    directory, new_directory = cluster.tls_directory, tmp_path / "new"
    run_cert(new_directory, "ca")
    install_file(bundle_path := tmp_path / "both.crt", directory / "ca.crt",
                 new_directory / "ca.crt")
    # Node 3 keeps its certificate, and trusts both authorities.
    config_path = cluster.get_node_directory(3) / "node.toml"
    config_path.write_text(config_path.read_text().replace("../tls/ca.crt", str(bundle_path)))
    cluster.run_dev("stop", 3)
    cluster.start_node(3)
    cluster.wait_until_recovered()
    install_file(directory / "ca.crt", bundle_path)
    for node_id in (1, 2):
        wait_for_log_event(cluster, node_id, "certificates_reloaded")
        run_cert(new_directory, "node", node_id)
    run_cert(new_directory, "admin")
    for name in ("node-1", "node-2", "admin"):
        for suffix in ("key", "crt"):
            install_file(directory / f"{name}.{suffix}", new_directory / f"{name}.{suffix}")
    for node_id in (1, 2):
        wait_for_log_event(cluster, node_id, "certificates_reloaded", 2)
    assert get_liveness() == ["up"] * 3
    install_file(directory / "ca.crt", new_directory / "ca.crt")
    wait_until(lambda: get_liveness() == ["up", "up", "down"], "the disconnection", timeout=30)
