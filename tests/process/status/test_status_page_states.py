"""The status page of a 30-node cluster in Chromium, against a mock admin server."""

import functools
import json
import re
import shutil
import threading
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest

from harness.browser import Browser
from harness.commands import SOURCE_DIRECTORY
from harness.symptoms import check_symptom

# The IDs have the same preferred color.
OLD_BUILD = {"build_version": "1.3.0", "build_id": "12345678"}
NEW_BUILD = {"build_version": "1.4.0", "build_id": "87654321"}
LIST_BROKEN_WORDS = """[...document.querySelectorAll("td, th")].flatMap(({firstChild: text}) =>
    [...text.data.matchAll(/\\w+/g)].filter((match) => {
      const range = new Range();
      range.setStart(text, match.index);
      range.setEnd(text, match.index + match[0].length);
      return range.getClientRects().length > 1;
    }).map(String))"""


class UncachedHandler(SimpleHTTPRequestHandler):
    """Like the admin server. Last-Modified would hide a change within the same second."""

    def end_headers(self):
        self.send_header("Cache-Control", "no-store")
        super().end_headers()


class MockAdmin:
    def __init__(self, directory, url):
        self.directory, self.url = directory, url
        self.nodes = [
            dict(OLD_BUILD, node_id=index + 1, rack=f"rack-{index // 10}", liveness="up",
                 state="active", kafka_address=f"log{index + 1}:9092", replica_count=12,
                 admin_address=f"log{index + 1}:9094", lagging_replica_count=0, primary_count=4,
                 records_per_second=1000, append_p99_us=2000) for index in range(30)]
        self.cluster = dict(
            cluster_id="00c0ffee00c0ffee", has_control_quorum=True, control_primary=1,
            is_healthy=True, is_restart_safe=True, warnings=[], restart_blockers=[],
            nodes=self.nodes, node_count=30, live_node_count=30, group_count=120,
            unhealthy_groups=[], unhealthy_group_count=0, unavailable_group_count=0,
            moving_group_count=0, builds=[dict(OLD_BUILD, node_count=30)])
        self.upgrade = dict(groups_by_format=[], blocked_builds=[], permit_holders=[],
                            waiting_nodes=[], finalize_blockers=[], builds=self.cluster["builds"])
        self.top = dict(topics=[], groups=[], missing_nodes=[], is_lag_complete=True)

    def publish_status(self):
        (self.directory / "v1").mkdir(exist_ok=True)
        for name, status in (("upgrade.status", self.upgrade), ("cluster.status", self.cluster),
                             ("cluster.top", self.top)):
            (self.directory / "next").write_text(json.dumps(status))
            (self.directory / "next").replace(self.directory / f"v1/{name}")

    def start_roll(self):
        for node in self.nodes[:20]:
            node.update(NEW_BUILD, records_per_second=node["node_id"] % 2 * 300)
        self.cluster["builds"][:] = [dict(OLD_BUILD, node_count=10), dict(NEW_BUILD, node_count=20)]
        self.upgrade.update(permit_holders=[19, 20], waiting_nodes=[
            {"node_id": node_id, "reason": "another rack restarts"} for node_id in (21, 22, 23)])
        self.publish_status()

    def fail_two_racks(self, has_control_quorum):
        for node in self.nodes[10:]:
            node["liveness"] = "down"
        groups = [dict(topic="vehicle-telemetry", partition=1000 + index, health="unavailable",
                       replicas=[10, 20, 30], reason="no primary; nodes 20 and 30 are down; " * 4)
                  for index in range(41)]
        self.cluster.update(
            is_healthy=False, is_restart_safe=False, live_node_count=10, unhealthy_groups=groups,
            unhealthy_group_count=41, unavailable_group_count=41,
            has_control_quorum=has_control_quorum,
            warnings=[f"warning {index}" for index in range(4)],
            restart_blockers=["20 nodes are down"])
        self.publish_status()


@pytest.fixture
def admin(tmp_path):
    directory = shutil.copytree(SOURCE_DIRECTORY / "src/node/admin/page", tmp_path / "page")
    handler = functools.partial(UncachedHandler, directory=directory)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        admin = MockAdmin(directory, f"http://127.0.0.1:{server.server_port}/")
        admin.publish_status()
        yield admin
        server.shutdown()


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    with Browser(tmp_path_factory.mktemp("browser")) as browser:
        yield browser


def test_roll_names_waiting_nodes_and_keeps_throughput_and_colors(admin, browser):
    list_colors = "[...document.querySelectorAll('#racks .node')].map((tile) => tile.style.cssText)"
    browser.open_tab(admin.url)
    browser.wait_for_text("#throughput .value", "30,000")
    admin.start_roll()
    browser.wait_for_text("#throughput", "estimated for 20 of 30 nodes")
    assert browser.get_text("#throughput .value") == "30,000"
    browser.wait_for_text("#roll", "Restarting: nodes 19, 20")
    assert "nodes 21-23: another rack restarts" in browser.get_text("#waiting")
    # The estimate expires, so that it cannot hide a real drop.
    browser.wait_for_text("#throughput .value", "13,000")

    colors = browser.evaluate_script(list_colors)
    assert len(set(colors)) == 2
    browser.open_tab(admin.url)
    browser.wait_for_text("#roll", "Restarting")
    assert browser.evaluate_script(list_colors) == colors


def test_roll_and_refill_show_their_remaining_time(admin, browser):
    admin.upgrade["roll"] = dict(
        release="1.6.1", is_roll_back=False, state="rolling", node_count=30, finished_node_count=12,
        remaining_ms=11_880_000, waiting_for="the upgrade of node 13",
        problems=[{"node_id": node_id, "reason": "it is not installed"} for node_id in (7, 8)])
    admin.nodes[3].update(stored_bytes=8 << 30,
                          transfer=dict(remaining_bytes=3 << 30, remaining_ms=45_000))
    admin.publish_status()
    browser.open_tab(admin.url)
    browser.wait_for_text("#roll", "Roll to 1.6.1: rolling, 12 of 30 nodes, about 3 h 18 min left")
    assert browser.get_text("#roll ul").splitlines()[1:] == [
        "Waiting for the upgrade of node 13", "nodes 7, 8: it is not installed"]
    assert "Node 4 lacks 3.0 GiB of 8.0 GiB, about 45 s left" in browser.get_text("#groups")


@pytest.mark.parametrize("width, has_control_quorum", [(390, False), (1280, True)])
def test_outage_comes_first_and_every_group_is_legible(admin, browser, width, has_control_quorum):
    admin.fail_two_racks(has_control_quorum)
    browser.open_tab(admin.url, width)
    browser.wait_for_text("#verdict strong", "Outage: 41 of 120 groups unavailable")
    assert browser.get_text("#verdict ul").splitlines() == [
        "20 nodes are down", *admin.cluster["warnings"]]
    assert browser.get_text("#throughput .value") == "10,000"
    assert browser.get_text("#unhealthy").count("vehicle-telemetry") == 41
    assert browser.evaluate_script(LIST_BROKEN_WORDS) == []
    assert browser.evaluate_script("""[...document.querySelectorAll("html, #unhealthy")]
        .every((element) => element.scrollWidth <= element.clientWidth)""")


def test_rankings_show_names_as_text_and_state_omissions(admin, browser):
    admin.top.update(
        topics=[dict(topic="t" * 249, appended_records_per_second=1_500_000,
                     appended_bytes_per_second=3 << 29, fetched_bytes_per_second=0)],
        groups=[dict(group="<img src=x>", lag=1234), dict(group="current", lag=0)],
        missing_nodes=[dict(node_id=node_id, reason="down") for node_id in (4, 5)],
        is_lag_complete=False)
    admin.publish_status()
    browser.open_tab(admin.url, 390)
    browser.wait_for_text("#busiest-topics", "1,500,000\t1.5 GiB\t0 B")
    assert "Without nodes 4, 5: down" in browser.get_text("#busiest-topics")
    text = browser.get_text("#lagging-groups")
    assert "<img src=x>\t1,234" in text and "incomplete" in text and "current" not in text
    assert browser.evaluate_script("document.documentElement.scrollWidth") <= 390


def test_refresh_keeps_node_details_focus_and_text_selection(admin, browser):
    browser.open_tab(admin.url)
    browser.wait_for_text("#verdict", "Healthy")
    browser.evaluate_script("""const tile = document.querySelectorAll("#racks .node")[11];
        tile.focus();
        tile.click();
        getSelection().selectAllChildren(document.querySelectorAll("#node-details li")[1]);""")
    admin.nodes[11]["problems"] = ["the disk is slow"]
    admin.fail_two_racks(has_control_quorum=False)
    browser.wait_for_text("#node-details", "Node 12: down\nthe disk is slow")
    assert browser.evaluate_script("`${getSelection()}`") == "Kafka log12:9092, admin log12:9094"
    assert browser.evaluate_script("document.activeElement.innerText") == "12"


def test_page_that_opens_during_a_roll_shows_no_false_drop(admin, browser):
    admin.start_roll()
    browser.open_tab(admin.url)
    browser.wait_for_text("#roll", "Restarting")
    for node in admin.nodes:
        node["records_per_second"] = 1000
    admin.publish_status()
    browser.wait_for_text("#throughput .value", "30,000")
    points = browser.evaluate_script(
        "document.querySelector('#throughput polyline').getAttribute('points')")
    assert {point.split(",")[1] for point in points.split()} == {"0"}, "a point is below the peak"


def test_load_that_moves_in_a_roll_counts_once(admin, browser):
    browser.open_tab(admin.url)
    browser.wait_for_text("#throughput .value", "30,000")
    for restarted, successor in zip(admin.nodes[:10], admin.nodes[10:20]):
        restarted.update(has_permit=True, records_per_second=0)
        successor.update(records_per_second=2000)
    admin.upgrade.update(permit_holders=list(range(1, 11)))
    admin.publish_status()
    browser.wait_for_text("#throughput", "estimated for 10 of 30 nodes")
    assert browser.get_text("#throughput .value") == "30,000"
    admin.nodes[10]["records_per_second"] = 3000
    admin.publish_status()
    browser.wait_for_text("#throughput", "peak 31,000 (estimated)")


@pytest.mark.parametrize("changes, expected_text", [
    (dict(can_finalize=True), "Format 8 can be finalized"),
    (dict(finalize_blockers=["node 3 is down"]), "Format 8 cannot be finalized: node 3 is down"),
    (dict(is_format_change_pending=True), "A finalize or revert is in progress")])
def test_state_of_the_finalize_is_shown(admin, browser, changes, expected_text):
    admin.upgrade.update(changes, max_common_format_version=8)
    admin.publish_status()
    browser.open_tab(admin.url)
    browser.wait_for_text("#roll", expected_text)


@pytest.mark.known_bug(5218)
@pytest.mark.bug(5218)
def test_aborted_roll_is_shown(admin, browser):
    admin.upgrade["roll"] = dict(release="1.6.1", is_roll_back=False, state="aborted", problems=[],
                                 node_count=30, finished_node_count=4, remaining_ms=None)
    admin.publish_status()
    browser.open_tab(admin.url)
    browser.wait_for_text("#roll", "30 on 1.3.0")
    text = browser.get_text("#roll")
    with check_symptom():
        assert "aborted" in text


def test_impaired_node_is_marked(admin, browser):
    admin.nodes[8].update(has_append_problem=True, problems=["it refuses connections"])
    admin.publish_status()
    browser.open_tab(admin.url)
    browser.wait_for_text("#racks .impaired", "9")
    browser.evaluate_script("document.querySelector('#racks .impaired').click()")
    browser.wait_for_text("#node-details", "Node 9: up, impaired\nit refuses connections")


@pytest.mark.parametrize("width", [390, 1280])
@pytest.mark.parametrize("name_length", [51, 249])
def test_long_topic_name_wraps(admin, browser, width, name_length):
    admin.fail_two_racks(has_control_quorum=True)
    admin.cluster["unhealthy_groups"][0]["topic"] = "t" * name_length
    admin.publish_status()
    browser.open_tab(admin.url, width)
    browser.wait_for_text("#unhealthy", "t" * name_length)
    assert browser.evaluate_script("""[...document.querySelectorAll("html, #unhealthy")]
        .every((element) => element.scrollWidth <= element.clientWidth)""")


@pytest.mark.parametrize("scheme", ["light", "dark"])
def test_states_have_different_colors(admin, browser, scheme):
    def get_background(selector):
        return browser.evaluate_script(
            f"getComputedStyle(document.querySelector({selector!r})).backgroundColor")

    admin.fail_two_racks(has_control_quorum=True)
    admin.cluster["unhealthy_groups"][-1]["health"] = "degraded"
    admin.nodes[6]["liveness"] = "unknown"
    # One build for each color of the palette.
    for index, node in enumerate(admin.nodes[:6]):
        node["build_id"] = str(index)
        admin.cluster["builds"].insert(index, dict(OLD_BUILD, build_id=str(index), node_count=1))
    admin.publish_status()
    browser.open_tab(admin.url)
    browser.call_method("Emulation.setEmulatedMedia",
                        features=[dict(name="prefers-color-scheme", value=scheme)])
    browser.wait_for_text("#unhealthy", "degraded")
    assert get_background("tr.unavailable") != get_background("tr.degraded")
    assert get_background("#racks .unknown") == "rgba(0, 0, 0, 0)"
    for node_id in range(1, 7):
        color = get_background(f".node[data-key='{node_id}']")
        channels = list(map(int, re.findall(r"\d+", color)))
        assert max(channels) - min(channels) > 60, f"node {node_id} is grey: {channels}"
