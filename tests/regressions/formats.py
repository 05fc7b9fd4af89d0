"""Sets the format version of a cluster."""


def revert_to_format(cluster, format_version):
    if cluster.query_admin("upgrade", "status")["format_level"] > format_version:
        cluster.run_admin("upgrade", "revert", "--format-version", format_version)
