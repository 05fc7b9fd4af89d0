"""The status page and the browser protection, in headless Chromium."""

import os
import re

from harness.commands import run_command, wait_until
from harness.load import Load

CHROMIUM_FLAGS = [
    "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--no-proxy-server",
    "--disable-background-networking", "--disable-component-update", "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--virtual-time-budget=1500",
    *(["--no-sandbox"] if os.geteuid() == 0 else []),
]


def render_page(url, directory):
    return run_command("chromium", *CHROMIUM_FLAGS, f"--user-data-dir={directory}/chromium",
                       "--dump-dom", url).stdout


def test_page_shows_nodes_builds_groups_and_load(start_cluster, second_binary, tmp_path):
    def is_load_reported():
        status = cluster.query_admin("cluster", "status")
        return (status["live_node_count"] == 2 and status["unavailable_group_count"] == 0
                and any(node["records_per_second"] for node in status["nodes"]))

    cluster = start_cluster(rack="<img src=x>")
    cluster.create_topic("events", 5)
    cluster.run_dev("roll", "--binary", second_binary, 2)
    cluster.run_dev("kill", 3)
    with Load(cluster, "events"):
        wait_until(is_load_reported, "the load to be reported")
        page = render_page(f"http://{cluster.get_admin_address(1)}/", tmp_path)

    for text in ("not safe to restart", "node 3 is down", "Nodes: 2 of 3 up", "6 degraded",
                 "6 at format", "<h3>&lt;img src=x&gt;</h3>"):
        assert text in page
    tiles = re.findall(r'<span class="node (\w+)"[^>]*--color: (#\w+)', page)
    assert [state for state, _ in tiles] == ["up", "up", "down"]
    assert tiles[0][1] == tiles[2][1] != tiles[1][1]
    throughput, latency = re.findall(r'class="value">([^<]*)', page)
    assert int(throughput.replace(",", "")) > 0 and latency.endswith(" ms")


def test_foreign_page_cannot_call_an_operation(cluster, tmp_path):
    path = tmp_path / "foreign.html"
    path.write_text("""<body><script type="module">
        const url = "http://ADDRESS/v1/upgrade.pause";
        const post = {method: "POST", body: "{}", headers: {"Content-Type": "application/json"}};
        const results = await Promise.allSettled(
            [post, {...post, mode: "no-cors"}, {mode: "no-cors"}].map((item) => fetch(url, item)));
        document.body.append(results.map((result) => result.status).join());
        </script>""".replace("ADDRESS", cluster.get_admin_address(1)))
    # "fulfilled" shows that the request reached the node.
    assert "rejected,fulfilled," in render_page(path.as_uri(), tmp_path)
    assert not cluster.query_admin("upgrade", "status")["is_paused"]
