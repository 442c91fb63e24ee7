// Polls the gateway's read-only JSON endpoints and renders the page.

import { renderChart } from "./chart.js";
import { createElement, renderTable } from "./table.js";

const refreshIntervalMs = 1_000;
const requestTimeoutMs = 5_000;
const historySpanMs = 600_000;
const maxEventCount = 200;
const seriesColors = ["#3b7ddd", "#e08a1e", "#2ea36b", "#d1495b", "#8f6bd1", "#1aa7b8", "#a0764b", "#d667b3", "#7d8794"];
const stateClasses = { up: "good", alive: "good", down: "bad", absent: "bad", failed: "bad" };

const seriesByPath = new Map();
let peers = [];
let moves = [];
let otherEvents = [];
let lastSequence = 0;
let lastUptimeSeconds = 0;

const getElement = (id) => document.getElementById(id);
const createState = (text, className = stateClasses[text] ?? "warning") => createElement("span", { className: `state ${className}` }, text);
const formatTime = (event) => new Date(event.time).toLocaleString();

function formatPath(path) {
  const relay = path.relayId ? `${path.relay}:${path.relayInUplink}/${path.relayOutUplink} > ` : "";
  return `${path.localUplink} > ${relay}${path.site}:${path.remoteUplink}`;
}

function formatRate(bitsPerSecond) {
  const exponent = Math.min(3, Math.floor(Math.log10(Math.max(1, bitsPerSecond)) / 3));
  return `${Number((bitsPerSecond / 1000 ** exponent).toFixed(1))} ${["", "k", "M", "G"][exponent]}bit/s`;
}

function formatDuration(seconds) {
  const [unitSeconds, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.floor(seconds / unitSeconds)} ${unit}`;
}

function formatMoveEnd({ path, state, measurements }) {
  const quality = state === "alive" && measurements
    ? `${measurements.latencyMs.toFixed(1)} ms, jitter ${measurements.jitterMs.toFixed(1)} ms, loss ${measurements.lossPercent.toFixed(1)}%`
    : state;
  return createElement("span", {}, formatPath(path), createElement("div", { className: "muted" }, quality));
}

function getSelectedSite() {
  const requestedSite = new URLSearchParams(location.hash.slice(1)).get("peer");
  return (peers.find((peer) => peer.site === requestedSite) ?? peers[0])?.site;
}

function describeHealth(status) {
  if (status.notReadyReason) return createState(`Not ready: ${status.notReadyReason}`, "bad");
  const withdrawn = status.services.filter((service) => service.state !== "available");
  if (withdrawn.length === 0) return createState("Ready", "good");
  const others = withdrawn.length > 1 ? `, and ${withdrawn.length - 1} more` : "";
  return createState(`Ready, but withdrawn from ${withdrawn[0].name} (${withdrawn[0].reason})${others}`);
}

function renderStatus(status) {
  const roles = ["relay", "replica", "leader"].filter((role) => status[role]);
  document.title = `${status.site} · Pathmesh`;
  getElement("site").textContent = status.site;
  getElement("identity").textContent = [`Region ${status.region}`, ...roles, `Pathmesh ${status.softwareVersion}`].join(" · ");
  getElement("health").replaceChildren(describeHealth(status));
  getElement("version").textContent = status.configState === "confirmed" ? `Version ${status.version}` : status.configState;
  getElement("peer-count").textContent = `${status.reachablePeerCount} of ${status.peerCount}`;
  getElement("flow-count").textContent = `${status.ownedFlowCount} + ${status.inboundFlowCount}`;
  getElement("uptime").textContent = formatDuration(status.uptimeSeconds);
  renderTable(getElement("uplinks"), [
    { title: "Uplink", getCell: (uplink) => uplink.name },
    { title: "State", getCell: (uplink) => createState(uplink.drained ? `${uplink.state}, drained` : uplink.state) },
    { title: "Transport", getCell: (uplink) => uplink.transport + (uplink.metered ? ", metered" : "") },
    { title: "Socket", getCell: (uplink) => uplink.error || `${uplink.listen} ${uplink.interface}` },
    { title: "Flows", numeric: true, getCell: (uplink) => uplink.flowCount },
    { title: "Load", numeric: true, getCell: (uplink) => formatRate(uplink.flowRateBps) },
    { title: "Capacity", numeric: true, getCell: (uplink) => formatRate(uplink.capacityBps) },
  ], status.uplinks, "This site has no uplinks in the inventory.");
}

function renderPeers() {
  const filter = getElement("peer-filter").value.trim().toLowerCase();
  const selectedSite = getSelectedSite();
  const createLink = ({ site }) =>
    createElement("a", { href: `#${new URLSearchParams({ peer: site })}`, ariaCurrent: site === selectedSite ? "true" : null }, site);
  renderTable(getElement("peers"), [
    { title: "Site", getCell: createLink },
    { title: "Region", getCell: (peer) => peer.region },
    { title: "Live paths", getCell: (peer) => createState(`${peer.livePathCount} of ${peer.pathCount}`, peer.livePathCount ? "good" : "bad") },
    { title: "Best, ms", numeric: true, getCell: (peer) => peer.fastestPath?.measurements?.latencyMs.toFixed(1) },
    { title: "Flows", numeric: true, getCell: (peer) => peer.ownedFlowCount + peer.inboundFlowCount },
    { title: "Version", numeric: true, getCell: (peer) => Number(peer.version) || null },
  ], peers.filter((peer) => `${peer.site} ${peer.region}`.toLowerCase().includes(filter)), filter ? "No peer matches." : "No active peers.");
}

// recordSamples appends each path's measurements to its series, and discards samples older than historySpanMs.
function recordSamples(paths, now) {
  for (const { path, measurements } of paths) {
    const key = formatPath(path);
    if (!seriesByPath.has(key)) {
      const colorIndex = [...seriesByPath.values()].filter((series) => series.site === path.site).length;
      seriesByPath.set(key, { site: path.site, color: seriesColors[colorIndex % seriesColors.length], samples: [] });
    }
    seriesByPath.get(key).samples.push({ time: now, measurements });
  }
  for (const [key, series] of seriesByPath) {
    series.samples = series.samples.filter((sample) => now - sample.time <= historySpanMs);
    if (series.samples.length === 0) seriesByPath.delete(key);
  }
}

function renderPaths(site, paths, now) {
  const getSeries = ({ path }) => seriesByPath.get(formatPath(path));
  const createLabel = (status) => {
    const label = createElement("span", { className: "series" }, formatPath(status.path));
    label.style.borderColor = getSeries(status).color;
    return label;
  };
  getElement("paths-title").textContent = site ? `Paths to ${site}` : "Paths";
  for (const svg of document.querySelectorAll("svg[data-metric]")) renderChart(svg, svg.dataset.metric, paths.map(getSeries), now);
  renderTable(getElement("paths"), [
    { title: "Path", getCell: createLabel },
    { title: "State", getCell: ({ state }) => createState(state) },
    { title: "Round trip, ms", numeric: true, getCell: ({ measurements }) => measurements?.latencyMs.toFixed(1) },
    { title: "Jitter, ms", numeric: true, getCell: ({ measurements }) => measurements?.jitterMs.toFixed(1) },
    { title: "Loss, %", numeric: true, getCell: ({ measurements }) => measurements?.lossPercent.toFixed(2) },
    { title: "Samples", numeric: true, getCell: ({ measurements }) => measurements?.sampleCount },
  ], paths, "No measured paths.");
}

function renderEvents() {
  renderTable(getElement("moves"), [
    { title: "Time", getCell: formatTime },
    { title: "Policy", getCell: ({ move }) => move.policy },
    { title: "Flows", getCell: ({ move }) => `${move.flowCount} ${move.inbound ? "inbound" : "owned"}` },
    { title: "Reason", getCell: ({ move }) => move.reason },
    { title: "From", getCell: ({ move }) => formatMoveEnd(move.from) },
    { title: "To", getCell: ({ move }) => formatMoveEnd(move.to) },
  ], moves, "No flow has moved.");
  renderTable(getElement("events"), [
    { title: "Time", getCell: formatTime },
    { title: "Event", getCell: (event) => event.kind },
    { title: "Details", getCell: (event) => event.summary },
  ], otherEvents, "No events.");
}

async function fetchJSON(endpoint, parameters = {}) {
  const response = await fetch(`api/${endpoint}?${new URLSearchParams(parameters)}`, { signal: AbortSignal.timeout(requestTimeoutMs) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function refreshPaths() {
  const site = getSelectedSite();
  const { paths } = site ? await fetchJSON("paths", { site }) : { paths: [] };
  const now = performance.now();
  recordSamples(paths, now);
  if (site === getSelectedSite()) renderPaths(site, paths, now);
}

async function refreshEvents(uptimeSeconds) {
  if (uptimeSeconds < lastUptimeSeconds) lastSequence = 0; // A restart resets the sequence numbers.
  lastUptimeSeconds = uptimeSeconds;
  const newestFirst = (await fetchJSON("events", { after: lastSequence })).events.reverse();
  if (lastSequence === 0) moves = otherEvents = [];
  lastSequence = newestFirst[0]?.sequence ?? lastSequence;
  moves = [...newestFirst.filter((event) => event.move), ...moves].slice(0, maxEventCount);
  otherEvents = [...newestFirst.filter((event) => !event.move), ...otherEvents].slice(0, maxEventCount);
  renderEvents();
}

function showError(error) {
  lastSequence = 0; // The gateway may restart before it answers again.
  getElement("health").replaceChildren(createState(`No answer from the gateway: ${error.message}`, "bad"));
  document.querySelector("main").classList.add("disconnected");
}

async function refreshPage() {
  try {
    const status = await fetchJSON("status");
    renderStatus(status);
    ({ peers } = await fetchJSON("peers"));
    renderPeers();
    await Promise.all([refreshPaths(), refreshEvents(status.uptimeSeconds)]);
    document.querySelector("main").classList.remove("disconnected");
  } catch (error) {
    showError(error);
  }
  setTimeout(refreshPage, refreshIntervalMs);
}

getElement("peer-filter").addEventListener("input", renderPeers);
addEventListener("hashchange", () => {
  renderPeers();
  refreshPaths().catch(showError);
});
refreshPage();
