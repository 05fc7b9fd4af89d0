// Text from the cluster reaches the document only as text nodes and attribute values.

const POLL_INTERVAL_MS = 2000;
// Each request for the busiest topics reaches every node.
const TOP_INTERVAL_MS = 5000;
const REQUEST_TIMEOUT_MS = 10000;
const HISTORY_LENGTH = 90;
const MAX_LINK_COUNT = 5;
const MAX_BLOCKER_COUNT = 3;
const MAX_DATA_AGE_MS = 4000;
// A restarted node reports a rate of 0 for 2 s, and that of a partial interval for 2 s more.
const MAX_RATE_AGE_MS = 7000;
// None is grey, which stands for an unknown state.
const PALETTE = ["#2563b8", "#0b7f7a", "#8347b5", "#7a6520", "#b03a80", "#4d7c0f"];
const [GOOD, WARNING, BAD] = ["var(--good)", "var(--warning)", "var(--bad)"];

const samples = [];
// By node ID: { rate, time, buildId } of the last measured rate.
const measuredRates = new Map();
// The time of the first response, if a node was restarting then. Its previous rate is unknown.
let rollOpeningTime = null;
// The last responses: { cluster, upgrade, time }.
let snapshot = null;
let requestError = null;
let selectedNodeId = null;
// That of the node that serves this page.
let servingNodeId = null;

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function setColor(element, color) {
  element.style.setProperty("--color", color);
  return element;
}

// An element with a key is patched only from an element with the same key.
function setKey(element, key) {
  element.dataset.key = key;
  return element;
}

function patchNode(current, expected) {
  if (current.isEqualNode(expected)) return;
  if (current.nodeType === Node.TEXT_NODE) {
    current.data = expected.data;
    return;
  }
  for (const name of current.getAttributeNames()) {
    if (!expected.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of expected.attributes) {
    // The content security policy forbids setAttribute("style").
    if (name === "style") current.style.cssText = value;
    else current.setAttribute(name, value);
  }
  patchChildren(current, [...expected.childNodes]);
}

// Keeps unchanged DOM nodes, and with them the text selection, the focus and scroll positions.
function patchChildren(parent, children) {
  const getKey = (node) => `${node.nodeName} ${node.dataset?.key}`;
  const unused = Map.groupBy(parent.childNodes, getKey);
  const matches = children.map((child) => unused.get(getKey(child))?.shift() ?? child);
  for (const node of [...unused.values()].flat()) node.remove();
  matches.forEach((match, index) => {
    patchNode(match, children[index]);
    const occupant = parent.childNodes[index] ?? null;
    if (match !== occupant) parent.insertBefore(match, occupant);
  });
}

function replaceContent(id, ...children) {
  const element = document.getElementById(id);
  patchChildren(element, [...createElement("div", "", ...children).childNodes]);
  return element;
}

const formatCount = (count) => Math.round(count).toLocaleString("en");
const formatLatency = (us) => (us > 0 ? `${Number((us / 1000).toPrecision(2))} ms` : "none");
const formatBytes = (size) => {
  const index = Math.floor(Math.log2(size || 1) / 10);
  return `${(size / 1024 ** index).toFixed(index && 1)} ${["B", "KiB", "MiB", "GiB", "TiB"][index]}`;
};
const formatBuild = (build) => `${build.build_version}+${build.build_id.slice(0, 8)}`;

// ids are sorted. Three or more consecutive IDs become a range.
function formatNodes(ids) {
  const runs = [...Map.groupBy(ids, (id, index) => id - index).values()];
  const parts = runs.flatMap((run) => (run.length > 2 ? `${run[0]}-${run.at(-1)}` : run));
  return `${ids.length === 1 ? "node" : "nodes"} ${parts.join(", ")}`;
}

// Depends only on the cluster's builds, so that all tabs agree. A collision takes the next color.
function getBuildColor({ build_id: buildId }) {
  let colors = [];
  for (const { build_id: id } of snapshot.cluster.builds) {
    if (colors.length === 0) colors = [...PALETTE];
    const hash = [...id].reduce((sum, character) => sum + character.codePointAt(0), 0);
    const color = PALETTE.slice(hash % PALETTE.length).find((item) => colors.includes(item)) ?? colors[0];
    if (id === buildId) return color;
    colors = colors.filter((item) => item !== color);
  }
}

// Returns a stacked bar and its legend. Each part is [count, label, color].
function createBar(parts) {
  const bar = createElement("div", "bar");
  const legend = createElement("p", "legend");
  for (const [count, label, color] of parts.filter(([count]) => count > 0)) {
    bar.appendChild(setColor(createElement("span"), color)).style.flexGrow = count;
    const swatch = setColor(createElement("i", "swatch"), color);
    legend.append(createElement("span", "", swatch, `${formatCount(count)} ${label}`));
  }
  return bar.hasChildNodes() ? [bar, legend] : [];
}

// A line is a string or an element.
function createList(lines) {
  return createElement("ul", "",
    ...lines.map((line) => setKey(createElement("li", "", line), line.textContent ?? line)));
}

function createRow(tag, cells) {
  return createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
}

function showVerdict(color, title, lines) {
  setColor(replaceContent("verdict", createElement("strong", "", title), createList(lines)), color);
}

// Returns [color, text].
function describeHealth(cluster) {
  const { unavailable_group_count: count, group_count: total } = cluster;
  if (count > 0) return [BAD, `Outage: ${formatCount(count)} of ${formatCount(total)} groups unavailable`];
  if (!cluster.has_control_quorum) return [BAD, "The control group has no quorum"];
  return cluster.is_healthy ? [GOOD, "Healthy"] : [WARNING, "Not healthy"];
}

function showSummary(cluster) {
  const control = cluster.has_control_quorum
    ? `control primary: node ${cluster.control_primary}`
    : "the control group has no quorum, so this page may be stale";
  replaceContent("identity", `cluster ${cluster.cluster_id}; `, control);
  const [color, health] = describeHealth(cluster);
  const count = cluster.unreplicated_group_count;
  const exceptions = count > 0
    ? [`Partitions with one replica are unavailable while their node restarts: ${count} in all.`]
    : [];
  showVerdict(color,
    `${health}. It is ${cluster.is_restart_safe ? "safe" : "not safe"} to restart the next node.`,
    [...cluster.restart_blockers, ...exceptions, ...cluster.warnings]);
}

// Returns a line of links to the pages of other nodes that were up, from different racks first.
function listOtherPages({ nodes }) {
  const others = nodes.filter((node) => node.liveness === "up" && node.node_id !== servingNodeId);
  const firstInRacks = [...Map.groupBy(others, (node) => node.rack).values()].map(([node]) => node);
  const links = [...new Set([...firstInRacks, ...others])].slice(0, MAX_LINK_COUNT).flatMap((node) => {
    const link = createElement("a", "", `node ${node.node_id}`);
    link.setAttribute("href", `${location.protocol}//${node.admin_address}/`);
    return [", ", link];
  });
  return links.length > 0 ? [createElement("span", "", "Open the page of ", ...links.slice(1))] : [];
}

// Runs on its own timer, because a request to a hung node ends only after REQUEST_TIMEOUT_MS.
function showFreshness() {
  const age = performance.now() - (snapshot?.time ?? 0);
  const isStale = requestError !== null || age > MAX_DATA_AGE_MS;
  const ageText = `${formatCount(Math.floor(age / 1000))} s`;
  if (snapshot) replaceContent("age", `updated ${ageText} ago`);
  document.querySelector("main").classList.toggle("stale", isStale);
  if (isStale) {
    const name = servingNodeId === null ? location.host : `Node ${servingNodeId} at ${location.host}`;
    showVerdict(BAD, `${name} reports no status.`, [
      requestError?.message ?? "The request has no response yet.",
      ...(snapshot ? [`The data below is ${ageText} old.`, ...listOtherPages(snapshot.cluster)] : [])]);
  } else if (snapshot) {
    showSummary(snapshot.cluster);
  }
}

function showGroups(cluster, upgrade) {
  const { group_count: total, unhealthy_group_count: unhealthy } = cluster;
  replaceContent("groups",
    ...createBar([
      [total - unhealthy, "healthy", GOOD],
      [unhealthy - cluster.unavailable_group_count, "degraded", WARNING],
      [cluster.unavailable_group_count, "unavailable", BAD]]),
    ...createBar(upgrade.groups_by_format.map(({ group_count: count, format_version: version }) =>
      [count, `at format ${version}`, PALETTE.at(-version % PALETTE.length)])),
    createElement("p", "legend", `${formatCount(cluster.moving_group_count)} moving`),
    ...cluster.nodes.filter(({ transfer }) => transfer?.remaining_bytes > 0)
      .sort((left, right) => right.transfer.remaining_ms - left.transfer.remaining_ms)
      .slice(0, MAX_BLOCKER_COUNT).map(({ node_id: id, stored_bytes: size, transfer }) =>
        createElement("p", "legend", `Node ${id} lacks ${formatBytes(transfer.remaining_bytes)} of ` +
          `${formatBytes(size)}${formatRemainingTime(transfer.remaining_ms)}`)));
}

// Returns one line for each distinct reason.
function listReasons(nodes) {
  return [...Map.groupBy(nodes, (node) => node.reason)].map(([reason, members]) =>
    `${formatNodes(members.map((node) => node.node_id))}: ${reason}`);
}

function describeFormatChange(upgrade) {
  const { max_common_format_version: version, finalize_blockers: blockers } = upgrade;
  if (upgrade.is_format_change_pending) return ["A finalize or revert is in progress"];
  if (upgrade.can_finalize) return [`Format ${version} can be finalized`];
  // While a node runs an older release, the bar of the builds shows what is left.
  if (upgrade.builds.some((build) => build.max_format_version > version)) return [];
  return blockers.slice(0, MAX_BLOCKER_COUNT).map((blocker) => `Format ${version} cannot be finalized: ${blocker}`);
}

function formatRemainingTime(ms) {
  if (ms === null) return "";
  const minutes = Math.round(ms / 60000);
  if (ms < 120000) return `, about ${Math.ceil(ms / 1000)} s left`;
  return `, about ${minutes < 60 ? "" : `${Math.floor(minutes / 60)} h `}${minutes % 60} min left`;
}

// Returns no line for a roll that has completed or was aborted.
function describeFleetRoll(roll) {
  if (!roll || ["complete", "aborted"].includes(roll.state)) return [];
  return [
    `${roll.is_roll_back ? "Roll-back from" : "Roll to"} ${roll.release}: ${roll.state}, ` +
      `${roll.finished_node_count} of ${roll.node_count} nodes${formatRemainingTime(roll.remaining_ms)}`,
    ...(roll.waiting_for && roll.state !== "paused" ? [`Waiting for ${roll.waiting_for}`] : []),
    ...listReasons(roll.problems).slice(0, MAX_BLOCKER_COUNT)];
}

function showRoll(cluster, upgrade) {
  const lines = [...describeFleetRoll(upgrade.roll),
    ...upgrade.blocked_builds.map((build) => `Blocked build: ${build.reason}`)];
  if (upgrade.is_paused) lines.push(`Paused: ${upgrade.pause_reason}`);
  if (upgrade.permit_holders.length > 0) lines.push(`Restarting: ${formatNodes(upgrade.permit_holders)}`);
  if (upgrade.waiting_nodes.length > 0) lines.push(`${upgrade.waiting_nodes.length} waiting, listed below`);
  replaceContent("waiting", createElement("h2", "", "Waiting for a restart permit"),
    createList(listReasons(upgrade.waiting_nodes))).hidden = upgrade.waiting_nodes.length === 0;
  lines.push(...describeFormatChange(upgrade));
  const parts = cluster.builds.map((build) =>
    [build.node_count, `on ${formatBuild(build)}`, getBuildColor(build)]);
  replaceContent("roll", ...createBar(parts),
    lines.length > 0 ? createList(lines) : createElement("p", "legend", "No roll is running."));
}

function getNodeState(node) {
  if (node.liveness !== "up") return node.liveness;
  if (node.is_disk_full || node.has_append_problem) return "impaired";
  if (node.has_permit || node.is_draining || node.state !== "active") return "restarting";
  return node.lagging_replica_count > 0 ? "lagging" : "up";
}

function createNodeTile(node) {
  const tile = createElement("button", `node ${getNodeState(node)}`, node.node_id);
  tile.title = `node ${node.node_id}: ${getNodeState(node)}`;
  tile.setAttribute("aria-pressed", node.node_id === selectedNodeId);
  return setColor(setKey(tile, node.node_id), getBuildColor(node));
}

function showNodeDetails(node) {
  if (!node) {
    replaceContent("node-details", createElement("p", "muted", "Select a node for its details."));
    return;
  }
  const states = [node.liveness, node.state !== "active" && node.state, node.is_draining && "draining",
    node.has_permit && "holds a restart permit", node.is_disk_full ? "disk full" : node.has_append_problem && "impaired"];
  replaceContent("node-details",
    createElement("strong", "", `Node ${node.node_id}: ${states.filter(Boolean).join(", ")}`),
    createList([
      ...(node.problems ?? []),
      `Rack ${node.rack}, build ${formatBuild(node)}`,
      `Kafka ${node.kafka_address}, admin ${node.admin_address}`,
      `${node.replica_count} replicas, ${node.lagging_replica_count} lagging, ${node.primary_count} primaries`,
      ...(node.liveness === "up"
        ? [`${formatCount(node.records_per_second)} records/s, append p99 ${formatLatency(node.append_p99_us)}`]
        : [])]));
}

function selectNode({ target }) {
  if (!target.matches("button")) return;
  const nodeId = Number(target.dataset.key);
  selectedNodeId = nodeId === selectedNodeId ? null : nodeId;
  showNodes(snapshot.cluster);
  document.getElementById("node-details").scrollIntoView({ block: "nearest" });
}

function showNodes(cluster) {
  replaceContent("node-summary", `Nodes: ${cluster.live_node_count} of ${cluster.node_count} up`);
  const racks = [...Map.groupBy(cluster.nodes, (node) => node.rack)];
  racks.sort(([left], [right]) => left.localeCompare(right, "en", { numeric: true }));
  replaceContent("racks", ...racks.map(([name, nodes]) => createElement("div", "",
    createElement("h3", "", name), createElement("div", "nodes", ...nodes.map(createNodeTile)))));
  showNodeDetails(cluster.nodes.find((node) => node.node_id === selectedNodeId));
}

function showUnhealthyGroups({ unhealthy_groups: groups, unhealthy_group_count: count }) {
  const rows = groups.map(({ topic, partition, health, replicas, reason }) => {
    const row = createRow("td", [topic, partition, health, replicas.join(", "), reason]);
    row.className = health;
    return setKey(row, `${topic}/${partition}`);
  });
  const header = createRow("th", ["Topic", "Partition", "Health", "Nodes", "Reason"]);
  replaceContent("unhealthy",
    createElement("h2", "", `Unhealthy groups: ${rows.length} of ${formatCount(count)} shown`),
    createElement("table", "", header, ...rows)).hidden = count === 0;
}

function showChart(id, values, formatValue, caption) {
  const createShape = (tag) => document.createElementNS("http://www.w3.org/2000/svg", tag);
  const peak = Math.max(0, ...values);
  const chart = createShape("svg");
  chart.setAttribute("viewBox", `0 -0.05 ${Math.max(1, values.length - 1)} 1.1`);
  chart.setAttribute("preserveAspectRatio", "none");
  const points = values.map((value, index) => `${index},${1 - (value / peak || 0)}`);
  chart.appendChild(createShape("polyline")).setAttribute("points", points.join(" "));
  replaceContent(id, createElement("div", "value", formatValue(values.at(-1))), chart,
    createElement("p", "legend", `peak ${formatValue(peak)} ${caption}`));
}

// Returns { rate, maxRate }, where rate is the node's report. While a node or the control primary
// restarts, maxRate is no less than its previous rate. A down node's last report does not count.
function estimateRate(node, time) {
  const rate = node.liveness === "up" ? node.records_per_second : 0;
  const previous = measuredRates.get(node.node_id);
  const isRestarting = node.liveness === "unknown" || node.has_permit ||
    (node.liveness === "up" && node.build_id !== previous?.buildId);
  if (isRestarting && previous && rate < previous.rate && time - previous.time < MAX_RATE_AGE_MS) {
    return { rate, maxRate: previous.rate };
  }
  measuredRates.set(node.node_id, { rate, time, buildId: node.build_id });
  return { rate, maxRate: rate };
}

function showLoad({ nodes }, upgrade, time) {
  const isRolling = upgrade.permit_holders.length > 0;
  if (samples.length === 0 && isRolling) rollOpeningTime = time;
  const isRateKnown = rollOpeningTime === null || time - rollOpeningTime >= MAX_RATE_AGE_MS;
  const rates = nodes.map((node) => estimateRate(node, time));
  const sumField = (name) => rates.reduce((sum, entry) => sum + entry[name], 0);
  // A restarted node's load may have moved to a node that reports it too, so the estimate never
  // raises the total above its previous value.
  const total = Math.max(sumField("rate"), Math.min(sumField("maxRate"), samples.at(-1)?.rate ?? Infinity));
  const estimatedCount = rates.filter(({ rate, maxRate }) => rate < maxRate).length;
  const liveNodes = nodes.filter((node) => node.liveness === "up");
  samples.push({
    time,
    rate: isRateKnown ? total : null,
    isEstimated: isRolling || estimatedCount > 0,
    latency: Math.max(0, ...liveNodes.map((node) => node.append_p99_us)),
  });
  const note = estimatedCount > 0 ? `; estimated for ${estimatedCount} of ${nodes.length} nodes` : "";
  samples.splice(0, samples.length - HISTORY_LENGTH);
  const period = `in the last ${formatCount((samples.at(-1).time - samples[0].time) / 1000)} s`;
  if (isRateKnown) {
    const knownRates = samples.map(({ rate }) => rate).filter((rate) => rate !== null);
    const peak = Math.max(...knownRates);
    const isPeakMeasured = samples.some(({ rate, isEstimated }) => rate === peak && !isEstimated);
    showChart("throughput", knownRates, formatCount, (isPeakMeasured ? "" : "(estimated) ") + period + note);
  } else {
    replaceContent("throughput", createElement("p", "legend", "Measuring: nodes are restarting."));
  }
  showChart("latency", samples.map(({ latency }) => latency), formatLatency, period);
}

// The first cell of a row is its key.
function showRanking(id, headers, rows, notes) {
  const table = createElement("table", "", createRow("th", headers),
    ...rows.map((cells) => setKey(createRow("td", cells), cells[0])));
  replaceContent(id, ...(rows.length > 0 ? [table] : []),
    ...notes.filter(Boolean).map((note) => createElement("p", "legend", note)));
}

function showTop({ topics, groups, missing_nodes: missingNodes, is_lag_complete: isLagComplete }) {
  const omissions = listReasons(missingNodes).map((line) => `Without ${line}`);
  showRanking("busiest-topics", ["Topic", "Records/s", "In/s", "Out/s"],
    topics.map((row) => [row.topic, formatCount(row.appended_records_per_second),
      formatBytes(row.appended_bytes_per_second), formatBytes(row.fetched_bytes_per_second)]),
    [topics.length === 0 && "No traffic is reported.", ...omissions]);
  const lagging = groups.filter(({ lag }) => lag > 0);
  showRanking("lagging-groups", ["Group", "Lag in records"],
    lagging.map(({ group, lag }) => [group, formatCount(lag)]),
    [isLagComplete ? lagging.length === 0 && "No group lags."
      : "The lag is incomplete: a coordinator or a partition did not answer."]);
}

async function fetchStatus(operation) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(`v1/${operation}`, { signal }).catch(() => {
    throw new Error("It is down, restarting or unreachable.");
  });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error.message);
  return body;
}

async function refreshPage() {
  try {
    const [cluster, upgrade] =
      await Promise.all(["cluster.status", "upgrade.status"].map(fetchStatus));
    snapshot = { cluster, upgrade, time: performance.now() };
    requestError = null;
    showLoad(cluster, upgrade, snapshot.time);
    showGroups(cluster, upgrade);
    showRoll(cluster, upgrade);
    showNodes(cluster);
    showUnhealthyGroups(cluster);
  } catch (error) {
    requestError = error;
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
  showFreshness();
}

// Has its own schedule, so that a slow node does not delay the health of the cluster.
async function refreshTop() {
  try {
    showTop(await fetchStatus("cluster.top"));
  } catch (error) {
    for (const id of ["busiest-topics", "lagging-groups"]) showRanking(id, [], [], [error.message]);
  }
  // A hidden tab gets no animation frames.
  setTimeout(() => requestAnimationFrame(refreshTop), TOP_INTERVAL_MS);
}

// The page's address can be that of a proxy. A failure leaves the node without a name.
fetchStatus("node.status").then((node) => { servingNodeId = node.node_id; }, () => {});
document.getElementById("racks").addEventListener("click", selectNode);
setInterval(showFreshness, 250);
refreshPage();
refreshTop();
