"""Reads what node 1 has logged about requests."""


def find_log_lines(cluster, *texts):
    """Stops the node, which completes its log, and returns the lines that have all texts."""
    cluster.run_dev("stop", 1)
    return [line for line in cluster.read_log(1).splitlines()
            if all(text in line for text in texts)]
