"""Sets the format version of a cluster."""


def revert_to_format(cluster, format_version):
    if cluster.query_admin("upgrade", "status")["format_level"] > format_version:
        cluster.run_admin("upgrade", "revert", "--format-version", format_version)


def restart_with_binary(cluster, binary):
    """For a cluster of one node."""
    cluster.run_dev("stop", 1)
    cluster.run_dev("up", "--binary", binary)
