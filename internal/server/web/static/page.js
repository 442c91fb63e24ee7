// Polls the gateway's read-only JSON endpoints and renders the page.

import { createSeriesLabel, getSeriesColor, listOutages, renderChart } from "./chart.js";
import { formatClockTime, formatDateTime, formatDuration, formatPath, formatQuality, formatRate, formatSize, formatTuple } from "./format.js";
import { createUplinkState, describeHealth } from "./health.js";
import { fetchJSON, startPolling } from "./poll.js";
import { refreshRoutes } from "./routes.js";
import { createDetailedCell, createElement, createState, renderTable } from "./table.js";

const refreshIntervalMs = 1_000;
const historySpanMs = 600_000;
// Each kind of event has its own limit, so that a burst of one kind displaces no other.
const maxEventCounts = { flows_moved: 200, sla_breach: 100, sla_breach_ended: 100, path_down: 60, path_failed: 60, path_recovered: 60 };
const defaultMaxEventCount = 30;
const stateClasses = { alive: "good", down: "bad", failed: "bad" };

const seriesByPath = new Map();
let sampledSite = null; // the site whose series are current
let sampleTime = 0; // when they were fetched, by this machine's clock
let gatewayTime = 0; // and by the gateway's
let peers = [];
let defaultSite = null;
let events = []; // newest first
let previousEvents = []; // from before the gateway's start, newest first
let lastSequence = 0;
let lastUptimeSeconds = 0;

const getElement = (id) => document.getElementById(id);
const formatTime = ({ time }) => formatDateTime(time);

// formatMovedFlows names one flow of a move. The history has the others.
function formatMovedFlows({ tuple, flowIds, flowCount, inbound, policy, to }) {
  const cell = createDetailedCell(tuple ? formatTuple(tuple) : `flow ${flowIds[0]}`, inbound ? "inbound" : "owned");
  const href = `history.html?${new URLSearchParams({ policy, site: to.path.site })}`;
  if (flowCount > 1) cell.lastChild.append(", ", createElement("a", { href }, `with ${flowCount - 1} more`));
  return cell;
}

const formatMoveEnd = ({ path, state, measurements }) => createDetailedCell(formatPath(path), state === "alive" && formatQuality(measurements) || state);

// getSelectedSite returns the same site until the user selects another, even if it is no longer a peer.
function getSelectedSite() {
  defaultSite ??= peers[0]?.site;
  return new URLSearchParams(location.hash.slice(1)).get("peer") || defaultSite;
}

function renderStatus(status) {
  const roles = ["relay", "replica", "leader"].filter((role) => status[role]);
  document.title = `${status.site} · Pathmesh`;
  getElement("site").textContent = status.site;
  getElement("identity").textContent = [`Region ${status.region}`, ...roles, `Pathmesh ${status.softwareVersion}`].join(" · ");
  getElement("version").textContent = status.configState === "confirmed" ? `Version ${status.version}` : status.configState;
  getElement("peer-count").textContent = `${status.reachablePeerCount} of ${status.peerCount}`;
  getElement("flow-count").textContent = `${status.ownedFlowCount} + ${status.inboundFlowCount}`;
  getElement("uptime").textContent = formatDuration(status.uptimeSeconds);
  const getHealth = ({ name }) => status.health.uplinks.find((uplink) => uplink.name === name);
  const formatState = (uplink) => uplink.error ? createState(uplink.state, "bad") : createUplinkState(getHealth(uplink));
  renderTable(getElement("uplinks"), [
    { title: "Uplink", getCell: (uplink) => uplink.name },
    { title: "State", getCell: formatState },
    { title: "Live paths", numeric: true, getCell: (uplink) => `${uplink.livePathCount} of ${uplink.pathCount}` },
    { title: "Their round trip, ms", numeric: true, getCell: (uplink) => uplink.quality?.latencyMs.toFixed(1) },
    { title: "Their loss, %", numeric: true, getCell: (uplink) => uplink.quality?.lossPercent.toFixed(2) },
    { title: "Transport", getCell: (uplink) => uplink.transport + (uplink.metered ? ", metered" : "") },
    { title: "Socket", getCell: (uplink) => uplink.error || `${uplink.listen} ${uplink.interface}` },
    { title: "Flows", numeric: true, getCell: (uplink) => uplink.flowCount },
    { title: "Load", numeric: true, getCell: (uplink) => formatRate(uplink.flowRateBps) },
    { title: "Capacity", numeric: true, getCell: (uplink) => formatRate(uplink.capacityBps) },
  ], status.uplinks, "This site has no uplinks in the inventory.");
}

// renderCluster replaces its links only after an edit, so that they keep the focus.
function renderCluster({ clusterGateways, site }) {
  const links = clusterGateways.filter((name) => name !== site)
    .map((name) => createElement("a", { href: `fleet.html#${new URLSearchParams({ site: name })}` }, name));
  const next = createElement("span", {}, "Other gateways of this site:", ...links.flatMap((link) => [" ", link]));
  getElement("cluster").hidden = links.length === 0;
  if (!next.isEqualNode(getElement("cluster").firstChild)) getElement("cluster").replaceChildren(next);
}

function renderRedundancy({ redundancy }) {
  renderTable(getElement("redundancy"), [
    { title: "Flows with copies", numeric: true, getCell: ({ activeFlowCount }) => activeFlowCount },
    { title: "Paused", numeric: true, getCell: ({ pausedFlowCount }) => pausedFlowCount },
    { title: "Packets saved", numeric: true, getCell: ({ copies }) => copies?.savedPackets },
    { title: "Copies sent", numeric: true, getCell: ({ copies }) => copies && formatSize(copies.sentBytes) },
    { title: "Copies received", numeric: true, getCell: ({ copies }) => copies && formatSize(copies.receivedBytes) },
  ], redundancy ? [redundancy] : [], "No flow has a second path.");
  getElement("repair").hidden = !redundancy?.repair;
  renderTable(getElement("repair"), [
    { title: "Paths under repair", numeric: true, getCell: ({ pathCount }) => pathCount },
    { title: "Packets restored by parity", numeric: true, getCell: ({ parityPackets }) => parityPackets },
    { title: "By retransmission", numeric: true, getCell: ({ retransmittedPackets }) => retransmittedPackets },
    { title: "Still lost", numeric: true, getCell: ({ lostPackets }) => lostPackets },
    { title: "Repair sent", numeric: true, getCell: ({ sentBytes }) => formatSize(sentBytes) },
  ], redundancy?.repair ? [redundancy.repair] : [], "");
}

function renderSettings({ settings }) {
  const formatSource = ({ source, maskedSource, error }) =>
    error ? createState(`${source}, not applied: ${error}`, "bad") : maskedSource ? createState(`${source}, which overrides ${maskedSource}`, "warning") : source;
  renderTable(getElement("settings"), [
    { title: "Setting", getCell: ({ name }) => name },
    { title: "Value", wrapped: true, getCell: ({ value }) => value },
    { title: "Source", wrapped: true, getCell: formatSource },
  ], settings, "None.");
}

function renderPeers() {
  const filter = getElement("peer-filter").value.trim().toLowerCase();
  const selectedSite = getSelectedSite();
  const createLink = ({ site }) =>
    createElement("a", { href: `#${new URLSearchParams({ peer: site })}`, ariaCurrent: site === selectedSite ? "true" : null }, site);
  renderTable(getElement("peers"), [
    { title: "Site", getCell: createLink },
    { title: "Region", getCell: (peer) => peer.region },
    { title: "Live paths",
      getCell: (peer) => createState(`${peer.livePathCount} of ${peer.pathCount}`, peer.livePathCount ? "good" : "bad") },
    { title: "Best, ms", numeric: true, getCell: (peer) => peer.fastestPath?.measurements?.latencyMs.toFixed(1) },
    { title: "Flows", numeric: true, getCell: (peer) => peer.ownedFlowCount + peer.inboundFlowCount },
    { title: "Version", numeric: true, getCell: (peer) => Number(peer.version) || null },
  ], peers.filter((peer) => `${peer.site} ${peer.region}`.toLowerCase().includes(filter)), filter ? "No peer matches." : "No active peers.");
}

// recordSamples appends the new samples of each path to its series, and discards those older than historySpanMs.
function recordSamples(paths, now) {
  for (const { path, samples } of paths) {
    const key = formatPath(path);
    if (!seriesByPath.has(key)) {
      const usedColors = listSeries(path.site).map((series) => series.color);
      let colorIndex = 0;
      while (usedColors.includes(getSeriesColor(colorIndex)) && colorIndex < usedColors.length) colorIndex++;
      seriesByPath.set(key, { site: path.site, name: key, path, color: getSeriesColor(colorIndex), samples: [] });
    }
    const series = seriesByPath.get(key);
    // Samples are whole seconds apart, but the time of one sample varies slightly between responses.
    const lastTime = (series.samples.at(-1)?.time ?? 0) + 500;
    const received = samples.map(({ time, down, quality }) => ({ time: Date.parse(time), isDown: down, measurements: quality }));
    series.samples.push(...received.filter((sample) => sample.time > lastTime));
  }
  for (const [key, series] of seriesByPath) {
    series.samples = series.samples.filter((sample) => now - sample.time <= historySpanMs);
    if (series.samples.length === 0) seriesByPath.delete(key);
  }
}

const listSeries = (site) => [...seriesByPath.values()].filter((series) => series.site === site);

function formatOutageCount(series) {
  const count = series && listOutages(series.samples).length;
  return count ? createElement("span", { className: "bad" }, String(count)) : count;
}

function renderPaths(site, paths, isPeer) {
  const getSeries = ({ path }) => seriesByPath.get(formatPath(path));
  const createLabel = (status) => {
    const label = createSeriesLabel(formatPath(status.path), getSeries(status)?.color);
    const { standbys = [], repairMethods = [] } = status;
    const details = [...standbys.map((path) => `standby: ${formatPath(path)}`), ...repairMethods.map((method) => `repair: ${method}`)];
    return details.length > 0 ? createDetailedCell(label, details.join("; ")) : label;
  };
  // The table is the charts' legend, so it also lists the paths that they still show.
  const formerPaths = listSeries(site).filter((series) => !paths.some((status) => getSeries(status) === series))
    .map(({ path }) => ({ path, state: "no longer measured" }));
  // The measurements of a path that has stopped answering are those from before it did.
  const getMeasurements = ({ state, measurements }) => state === "alive" ? measurements : null;
  const formatLoss = (status) => stateClasses[status.state] === "bad" ? "100" : getMeasurements(status)?.lossPercent.toFixed(2);
  getElement("paths-title").textContent = site ? `Paths to ${site}` : "Paths";
  renderCharts(site);
  renderTable(getElement("paths"), [
    { title: "Path", wrapped: true, getCell: createLabel },
    { title: "State", getCell: ({ state }) => createState(state, stateClasses[state] ?? "warning") },
    { title: "Round trip, ms", numeric: true, getCell: (status) => getMeasurements(status)?.latencyMs.toFixed(1) },
    { title: "Jitter, ms", numeric: true, getCell: (status) => getMeasurements(status)?.jitterMs.toFixed(1) },
    { title: "Loss, %", numeric: true, getCell: formatLoss },
    { title: "Outages", numeric: true, getCell: (status) => formatOutageCount(getSeries(status)) },
    { title: "Samples", numeric: true, getCell: (status) => getMeasurements(status)?.sampleCount },
  ], isPeer ? [...paths, ...formerPaths] : [], site && !isPeer ? `${site} is not an active peer now, so its paths are not measured.` : "No measured paths.");
}

function renderCharts(site) {
  for (const svg of document.querySelectorAll("svg[data-metric]")) {
    renderChart(svg, svg.dataset.metric, listSeries(site), gatewayTime || Date.now(), formatClockTime);
  }
}

function renderEvents(shownEvents) {
  renderTable(getElement("moves"), [
    { title: "Time", getCell: formatTime },
    { title: "Flow", getCell: ({ move }) => formatMovedFlows(move) },
    { title: "Policy", getCell: ({ move }) => move.policy },
    { title: "Reason", getCell: ({ move }) => move.reason },
    { title: "From", wrapped: true, getCell: ({ move }) => formatMoveEnd(move.from) },
    { title: "To", wrapped: true, getCell: ({ move }) => formatMoveEnd(move.to) },
  ], shownEvents.filter((event) => event.move), "No flow has moved.");
  const columns = [
    { title: "Time", getCell: formatTime },
    { title: "Event", getCell: (event) => event.kind },
    { title: "Details", wrapped: true, getCell: (event) => event.summary },
  ];
  renderTable(getElement("breaches"), columns, shownEvents.filter((event) => event.breach), "No flow has been out of SLA.");
  renderTable(getElement("second-path-events"), columns, shownEvents.filter((event) => event.secondPathChange), "No second path has changed.");
  const hasOwnTable = (event) => event.move || event.breach || event.path || event.secondPathChange;
  renderTable(getElement("events"), columns, shownEvents.filter((event) => !hasOwnTable(event)), "No events.");
  renderTable(getElement("path-events"), columns, shownEvents.filter((event) => event.path), "No path has gone down.");
}

async function refreshPaths() {
  const site = getSelectedSite();
  if (!peers.some((peer) => peer.site === site)) {
    renderPaths(site, [], false);
    return;
  }
  const requestTime = performance.now();
  // The first request for a site returns every sample that the gateway has kept. Later ones overlap, so that none is missed.
  const maxAge = site === sampledSite ? Math.ceil((requestTime - sampleTime) / 1000) + 5 : 0;
  const [{ paths }, recent] = await Promise.all([fetchJSON("paths", { site }), fetchJSON("samples", { site, max_age: maxAge })]);
  [sampledSite, sampleTime, gatewayTime] = [site, requestTime, Date.parse(recent.time)];
  recordSamples(recent.paths, gatewayTime);
  if (site === getSelectedSite()) renderPaths(site, paths, true);
}

// refreshPreviousEvents reads the gateway's disk, so no poll waits for it, and a failure costs only those events.
async function refreshPreviousEvents() {
  try {
    previousEvents = (await fetchJSON("events", { previous: true })).events.reverse();
  } catch (error) {
    previousEvents = [{ time: Date.now(), kind: "history_unreadable", summary: error.message }];
  }
}

async function refreshEvents(uptimeSeconds) {
  if (uptimeSeconds < lastUptimeSeconds) lastSequence = 0; // A restart resets the sequence numbers.
  lastUptimeSeconds = uptimeSeconds;
  const newestFirst = (await fetchJSON("events", { after: lastSequence })).events.reverse();
  if (lastSequence === 0) {
    events = [];
    refreshPreviousEvents();
  }
  lastSequence = newestFirst[0]?.sequence ?? lastSequence;
  const counts = {};
  events = [...newestFirst, ...events].filter(({ kind }) => {
    counts[kind] = (counts[kind] ?? 0) + 1;
    return counts[kind] <= (maxEventCounts[kind] ?? defaultMaxEventCount);
  });
  renderEvents([...events, ...previousEvents]);
}

async function refreshPage() {
  try {
    const status = await fetchJSON("status");
    renderStatus(status);
    renderCluster(status);
    renderRedundancy(status);
    renderSettings(status);
    ({ peers } = await fetchJSON("peers"));
    renderPeers();
    await Promise.all([refreshPaths(), refreshEvents(status.uptimeSeconds)]);
    return describeHealth(status.health, status.notReadyReason);
  } catch (error) {
    lastSequence = 0; // The gateway may restart before it answers again.
    throw error;
  }
}

getElement("peer-filter").addEventListener("input", renderPeers);
addEventListener("resize", () => renderCharts(getSelectedSite()));
addEventListener("hashchange", () => {
  renderPeers();
  getElement("paths-title").scrollIntoView({ block: "nearest" }); // On a phone, the paths are below the screen.
  refreshPaths().catch(() => {}); // The next poll reports a failure.
});
refreshRoutes();
startPolling({ refresh: refreshPage, intervalMs: refreshIntervalMs, staleText: "No answer from the gateway" });
