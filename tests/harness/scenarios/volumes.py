"""Nodes with several volumes."""

import json
import re


def get_config_path(cluster, node_id=1):
    return cluster.get_node_directory(node_id) / "node.toml"


def replace_setting(cluster, pattern, line, node_id=1):
    path = get_config_path(cluster, node_id)
    path.write_text(re.sub(rf"(?m)^{pattern} = .*$", line, path.read_text()))


def set_directories(cluster, paths):
    replace_setting(cluster, "data_director(y|ies)",
                    f"data_directories = {json.dumps([str(path) for path in paths])}")


def list_directories(cluster, topic):
    return [replica["data_directory"] for replica in cluster.list_replicas(1, topic)]
