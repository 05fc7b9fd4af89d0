// Text from the cluster reaches the document only as text nodes and attribute values.

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const HISTORY_LENGTH = 90;
const MAX_ROW_COUNT = 15;
const PALETTE = ["#2563b8", "#0b7f7a", "#8347b5", "#7a6520", "#b03a80", "#55606e"];
const [GOOD, WARNING, BAD] = ["var(--good)", "var(--warning)", "var(--bad)"];

const buildColors = new Map();
const samples = [];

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

function replaceContent(id, ...children) {
  const element = document.getElementById(id);
  element.replaceChildren(...children);
  return element;
}

const formatCount = (count) => Math.round(count).toLocaleString("en");
const formatLatency = (us) => (us > 0 ? `${Number((us / 1000).toPrecision(2))} ms` : "none");
const formatBuild = (build) => `${build.build_version}+${build.build_id.slice(0, 8)}`;

function getBuildColor({ build_id: id }) {
  if (!buildColors.has(id)) buildColors.set(id, PALETTE[buildColors.size % PALETTE.length]);
  return buildColors.get(id);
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
  return [bar, legend];
}

function createList(lines, maxCount) {
  const omitted = lines.length > maxCount ? [`and ${lines.length - maxCount} more`] : [];
  const items = [...lines.slice(0, maxCount), ...omitted];
  return createElement("ul", "", ...items.map((line) => createElement("li", "", line)));
}

function showVerdict(color, title, lines) {
  const verdict = replaceContent("verdict", createElement("strong", "", title), createList(lines, 4));
  setColor(verdict, color);
}

function showSummary(cluster) {
  const control = cluster.has_control_quorum
    ? `control primary: node ${cluster.control_primary}`
    : "the control group has no quorum, so this page may be stale";
  replaceContent("identity", `cluster ${cluster.cluster_id}; ${control}`);
  const isAvailable = cluster.has_control_quorum && cluster.unavailable_group_count === 0;
  const health = cluster.is_healthy ? "Healthy" : "Not healthy";
  showVerdict(
    cluster.is_healthy ? GOOD : isAvailable ? WARNING : BAD,
    `${health}. It is ${cluster.is_restart_safe ? "safe" : "not safe"} to restart the next node.`,
    [...cluster.warnings, ...cluster.restart_blockers]);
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
    createElement("p", "legend", `${formatCount(cluster.moving_group_count)} moving`));
}

function showRoll(upgrade) {
  const lines = upgrade.blocked_builds.map((build) => `Blocked build: ${build.reason}`);
  if (upgrade.is_paused) lines.push(`Paused: ${upgrade.pause_reason}`);
  const [holderCount, waiterCount] = [upgrade.permit_holders.length, upgrade.waiting_nodes.length];
  if (holderCount + waiterCount > 0) {
    lines.push(`${holderCount} restarting, ${waiterCount} waiting for a permit`);
  }
  if (upgrade.can_finalize) lines.push(`Format ${upgrade.max_common_format_version} can be finalized`);
  const parts = upgrade.builds.map((build) =>
    [build.node_count, `on ${formatBuild(build)}`, getBuildColor(build)]);
  replaceContent("roll", ...createBar(parts),
    lines.length > 0 ? createList(lines, 4) : createElement("p", "legend", "No roll is running."));
}

function getNodeState(node) {
  if (node.liveness !== "up") return node.liveness;
  if (node.is_disk_full) return "full";
  if (node.has_permit || node.is_draining || node.state !== "active") return "restarting";
  return node.lagging_replica_count > 0 ? "lagging" : "up";
}

function createNodeTile(node) {
  const tile = createElement("span", `node ${getNodeState(node)}`, node.node_id);
  tile.title = `node ${node.node_id}: ${getNodeState(node)}\n${node.kafka_address}\n` +
    `${formatBuild(node)}\n${node.replica_count} replicas, ${node.primary_count} primaries`;
  return setColor(tile, getBuildColor(node));
}

function showNodes(cluster) {
  replaceContent("node-summary", `Nodes: ${cluster.live_node_count} of ${cluster.node_count} up`);
  const racks = [...Map.groupBy(cluster.nodes, (node) => node.rack)];
  racks.sort(([left], [right]) => left.localeCompare(right, "en", { numeric: true }));
  replaceContent("racks", ...racks.map(([name, nodes]) => createElement("div", "",
    createElement("h3", "", name), createElement("div", "nodes", ...nodes.map(createNodeTile)))));
}

function showUnhealthyGroups({ unhealthy_groups: groups, unhealthy_group_count: count }) {
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  const rows = groups.slice(0, MAX_ROW_COUNT).map((group) => createRow("td",
    [group.topic, group.partition, group.health, group.replicas.join(", "), group.reason]));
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

function showLoad({ nodes }) {
  samples.push({
    time: performance.now(),
    rate: nodes.reduce((sum, node) => sum + node.records_per_second, 0),
    latency: Math.max(...nodes.map((node) => node.append_p99_us)),
  });
  samples.splice(0, samples.length - HISTORY_LENGTH);
  const period = `in the last ${formatCount((samples.at(-1).time - samples[0].time) / 1000)} s`;
  showChart("throughput", samples.map(({ rate }) => rate), formatCount, period);
  showChart("latency", samples.map(({ latency }) => latency), formatLatency, period);
}

async function fetchStatus(operation) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(`v1/${operation}`, { signal });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error.message);
  return body;
}

async function refreshPage() {
  const main = document.querySelector("main");
  try {
    const [cluster, upgrade] =
      await Promise.all(["cluster.status", "upgrade.status"].map(fetchStatus));
    showSummary(cluster);
    showLoad(cluster);
    showGroups(cluster, upgrade);
    showRoll(upgrade);
    showNodes(cluster);
    showUnhealthyGroups(cluster);
    main.className = "";
  } catch (error) {
    showVerdict(BAD, "This node reports no status.", [error.message]);
    main.className = "stale";
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

refreshPage();
