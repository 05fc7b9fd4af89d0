"""Edits a node's node.toml."""

import json
import re


def set_node_setting(cluster, node_id, name, value):
    path = cluster.get_node_directory(node_id) / "node.toml"
    other_settings = re.sub(rf"(?m)^{name} = .*\n", "", path.read_text())
    path.write_text(f"{other_settings}{name} = {json.dumps(value)}\n")
