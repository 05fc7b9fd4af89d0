"""The status page and the browser protection, in headless Chromium."""

import json
import os
import re
import signal

from harness.browser import CHROMIUM_FLAGS, Browser
from harness.commands import VRLOG, run_command, wait_until
from harness.load import Load


def render_page(url, directory):
    return run_command("chromium", *CHROMIUM_FLAGS, f"--user-data-dir={directory}/chromium",
                       "--virtual-time-budget=1500", "--dump-dom", url).stdout


def test_page_shows_nodes_builds_groups_and_load(start_cluster, second_binary, tmp_path):
    def is_load_reported():
        status = cluster.query_admin("cluster", "status")
        return (status["live_node_count"] == 2 and status["unavailable_group_count"] == 0
                and any(node["records_per_second"] for node in status["nodes"]))

    cluster = start_cluster(rack="<img src=x>")
    cluster.create_topic("events", 5)
    cluster.run_dev("roll", "--binary", second_binary, 2)
    wait_until(lambda: not cluster.query_admin("upgrade", "status")["permit_holders"],
               "the release of the permit")
    cluster.run_dev("kill", 3)
    with Load(cluster, "events"):
        wait_until(is_load_reported, "the load to be reported")
        page = render_page(f"http://{cluster.get_admin_address(1)}/", tmp_path)

    for text in ("not safe to restart", "node 3 is down", "Nodes: 2 of 3 up", "6 degraded",
                 "6 at format", "<h3>&lt;img src=x&gt;</h3>"):
        assert text in page
    tiles = re.findall(r'<button class="node (\w+)"[^>]*--color: (#\w+)', page)
    assert [state for state, _ in tiles] == ["up", "up", "down"]
    assert tiles[0][1] == tiles[2][1] != tiles[1][1]
    throughput, latency = re.findall(r'class="value">([^<]*)', page)
    assert int(throughput.replace(",", "")) > 0 and latency.endswith(" ms")


def install_monitor_certificate(tls_directory, home_directory, origin):
    """Follows docs/operating/security.md; Chromium selects the certificate without a dialog."""
    run_command(VRLOG, "cert", "monitor", "--dir", tls_directory)
    database = home_directory / ".pki/nssdb"
    database.mkdir(parents=True)
    run_command("openssl", "pkcs12", "-export", "-in", "monitor.crt", "-inkey", "monitor.key",
                "-out", "monitor.p12", "-passout", "pass:test", cwd=tls_directory)
    for command in (("certutil", "-N", "--empty-password"),
                    ("certutil", "-A", "-n", "ca", "-t", "C,,", "-i", "ca.crt"),
                    ("pk12util", "-i", "monitor.p12", "-W", "test")):
        run_command(*command, "-d", f"sql:{database}", cwd=tls_directory)
    preferences = home_directory / "chromium/Default/Preferences"
    preferences.parent.mkdir(parents=True)
    preferences.write_text(json.dumps({"profile": {"content_settings": {"exceptions": {
        "auto_select_certificate": {f"{origin},*": {"setting": {"filters": [{}]}}}}}}}))


def test_page_works_over_tls_and_reports_a_hung_node(start_cluster, tmp_path):
    cluster = start_cluster(1, "--secure")
    origin = f"https://{cluster.get_admin_address(1)}"
    install_monitor_certificate(cluster.tls_directory, tmp_path, origin)
    with Browser(tmp_path) as browser:
        browser.open_tab(origin)
        browser.wait_for_text("#verdict", "Healthy")
        browser.wait_for_text("#lagging-groups", "No group lags")
        os.kill(cluster.get_pid(1), signal.SIGSTOP)
        try:
            browser.wait_for_text("#verdict", "The request has no response yet")
            assert re.search(r"is \d+ s old", browser.get_text("#verdict"))
        finally:
            os.kill(cluster.get_pid(1), signal.SIGCONT)
        browser.wait_for_text("#verdict", "Healthy")
        assert re.fullmatch(r"updated \d+ s ago", browser.get_text("#age"))


def test_page_of_a_dead_node_links_to_the_others(cluster, tmp_path):
    with Browser(tmp_path) as browser:
        browser.open_tab(f"http://{cluster.get_admin_address(2)}/")
        browser.wait_for_text("#verdict", "Healthy")
        cluster.run_dev("kill", 2)
        browser.wait_for_text("#verdict", f"Node 2 at {cluster.get_admin_address(2)} reports no")
        browser.wait_for_text("#verdict", "Open the page of node 1, node 3")
        browser.open_tab(browser.evaluate_script("document.querySelector('#verdict a').href"))
        browser.wait_for_text("#verdict", "node 2 is down")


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
