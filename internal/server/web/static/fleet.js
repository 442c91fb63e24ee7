// Renders the fleet page. A query reaches every site, so the page repeats it slowly, and only while it is visible.

import { formatDuration, formatRate } from "./format.js";
import { createUplinkState, describeHealth } from "./health.js";
import { fetchJSON, startPolling } from "./poll.js";
import { createElement, createState, renderTable } from "./table.js";

// The measurements cover 10 s, so more frequent queries would show little that is new.
const refreshIntervalMs = 10_000;
const maxQueryDurationMs = 5_000;
const maxSiteNameCount = 5;

let fleet;
let receiveTime;

const getElement = (id) => document.getElementById(id);
const sumField = (items, field) => items.reduce((sum, item) => sum + Number(item[field]), 0);
const formatSiteNames = (names) => names.slice(0, maxSiteNameCount).join(", ") + (names.length > maxSiteNameCount ? ", …" : "");
const getSelectedSite = () => new URLSearchParams(location.hash.slice(1)).get("site");
const createSiteLink = (site) => createElement("a", { href: `#${new URLSearchParams({ site })}` }, site);
const memberStates = {
  healthy: ["healthy", "good"], degraded: ["degraded", "warning"], not_ready: ["not ready", "bad"], unanswered: ["no answer", "bad"], planned: ["planned", "muted"],
};
const siteColumns = [
  { title: "Site", getCell: ({ site }) => createSiteLink(site) },
  { title: "Region", getCell: ({ region }) => region },
];

function describeFleet() {
  const silentCount = fleet.unansweredSites.length;
  if (fleet.faults.some(({ scope }) => scope === "local")) return { className: "bad", text: "This gateway is cut off" };
  if (fleet.faults.length > 0) return { className: "bad", text: `Suspected shared faults: ${fleet.faults.length}` };
  if (silentCount + fleet.unhealthySites.length === 0) return { className: "good", text: "All sites are healthy" };
  return { className: "warning", text: `${fleet.unhealthySites.length} unhealthy, ${silentCount} without an answer` };
}

function describeCarrier(carrier) {
  if (!carrier) return null;
  const silentCount = carrier.uplinkCount - carrier.upCount - carrier.downCount - carrier.degradedCount - carrier.unknownCount;
  if (silentCount === carrier.uplinkCount) return createState(`${silentCount} unknown: no site answered`, "muted");
  const counts = {
    down: carrier.downCount, degraded: carrier.degradedCount, unknown: carrier.unknownCount, drained: carrier.drainedCount,
    "without an answer": silentCount,
  };
  const phrases = Object.entries(counts).filter(([, count]) => count > 0).map(([state, count]) => `${count} ${state}`);
  const text = [`${carrier.upCount} of ${carrier.uplinkCount} up`, ...phrases].join(", ");
  if (carrier.suspectedSymptom) return createState(`Suspected (${carrier.suspectedSymptom}): ${text}`, "bad suspected");
  return createState(text, carrier.upCount === carrier.uplinkCount && phrases.length === 0 ? "good" : "warning");
}

function renderRegions() {
  const carrierNames = [...new Set(fleet.carriers.map(({ carrier }) => carrier))].sort();
  const findCarrier = (region, name) => fleet.carriers.find((entry) => entry.region === region && entry.carrier === name);
  const describeAnswers = ({ answeredSiteCount, siteCount }) =>
    createState(`${answeredSiteCount} of ${siteCount}`, answeredSiteCount === siteCount ? "good" : "warning");
  getElement("regions").replaceChildren(); // An edit may have changed the carriers, which are the columns.
  renderTable(getElement("regions"), [
    { title: "Region", getCell: ({ region }) => region },
    { title: "Answered", getCell: describeAnswers },
    { title: "Unhealthy", numeric: true, getCell: (region) => region.unhealthySiteCount },
    ...carrierNames.map((name) => ({ title: name, getCell: ({ region }) => describeCarrier(findCarrier(region, name)) })),
  ], fleet.regions, "");
}

function listAllSites() {
  return [
    ...fleet.unhealthySites.map((site) => ({ ...site, className: site.notReadyCauses.length > 0 ? "bad" : "warning" })),
    ...fleet.unansweredSites.map((site) => ({ ...site, summary: "no answer", className: "bad" })),
    ...fleet.regions.flatMap(({ region, healthySites }) => healthySites.map((site) => ({ site, region, summary: "healthy", className: "good" }))),
    ...fleet.plannedSites.map((site) => ({ site, region: "", summary: "planned", className: "muted" })),
  ];
}

// renderSite shows the verdict of the site that the URL selects, and its uplinks.
function renderSite(site, { className, text }, uplinks = []) {
  if (site !== getSelectedSite()) return;
  getElement("site").hidden = !site;
  getElement("site-title").textContent = `Site ${site}`;
  getElement("site-history").href = `history.html?${new URLSearchParams({ gateway: site })}`;
  getElement("site-health").replaceChildren(createState(text, className));
  renderTable(getElement("site-uplinks"), [
    { title: "Uplink", getCell: ({ name }) => name },
    { title: "State", getCell: createUplinkState },
    { title: "Carrier", getCell: ({ carrier }) => carrier },
    { title: "Flows", numeric: true, getCell: ({ flowCount }) => flowCount },
    { title: "Load", numeric: true, getCell: ({ flowRateBps }) => formatRate(flowRateBps) },
  ], uplinks, "");
}

async function refreshSite() {
  const site = getSelectedSite();
  if (!site) return;
  try {
    const health = await fetchJSON("site", { site });
    renderSite(site, describeHealth(health), health.uplinks);
  } catch (error) {
    renderSite(site, { className: "bad", text: error.message });
  }
}

// matchesFilter also searches the words by which the page and the commands judge a site. Only an unhealthy one has notReadyCauses.
function matchesFilter({ site, region, summary = "", notReadyCauses }, filter) {
  const verdict = notReadyCauses ? ["unhealthy", notReadyCauses.length > 0 ? "not ready" : "degraded"] : [];
  return `${site} ${region} ${summary}`.toLowerCase().includes(filter) || verdict.some((word) => word.startsWith(filter));
}

function renderSiteLists() {
  const filter = getElement("site-filter").value.trim().toLowerCase();
  const renderList = (id, columns, sites) => renderTable(getElement(id), [...siteColumns, ...columns],
    sites.filter((site) => matchesFilter(site, filter)),
    filter ? "No site matches." : "None.");
  getElement("matches").hidden = !filter;
  renderList("matches", [
    { title: "Health", wrapped: true, getCell: ({ summary, className }) => createState(summary, className) },
  ], filter ? listAllSites() : []);
  renderList("unhealthy", [{ title: "Problems", wrapped: true, getCell: ({ summary }) => summary }], fleet.unhealthySites);
  renderList("unanswered", [
    { title: "State", getCell: ({ heard }) => heard ? "slow, or down for only seconds" : "down or cut off" },
  ], fleet.unansweredSites);
  renderList("metered", [
    { title: "Flows", numeric: true, getCell: (site) => site.flowCount },
    { title: "Load", numeric: true, getCell: (site) => formatRate(site.flowRateBps) },
  ], fleet.meteredSites);
}

// renderClusters lists those with a member that is not healthy first.
function renderClusters() {
  const countHealthy = ({ members }) => members.filter(({ state }) => state === "healthy").length;
  const countImpaired = (cluster) => cluster.members.length - countHealthy(cluster);
  const formatMember = ({ gateway, state }) => createElement("div", {}, createSiteLink(gateway), " ", createState(...memberStates[state]));
  getElement("cluster-section").hidden = fleet.clusters.length === 0;
  renderTable(getElement("clusters"), [
    { title: "Site", getCell: ({ site }) => site },
    { title: "Healthy", getCell: (cluster) => `${countHealthy(cluster)} of ${cluster.members.length}` },
    { title: "Gateways", wrapped: true, getCell: ({ members }) => createElement("span", {}, ...members.map(formatMember)) },
  ], fleet.clusters.toSorted((a, b) => countImpaired(b) - countImpaired(a)), "");
}

function renderFaults() {
  const items = fleet.faults.map(({ summary }) => createState(summary, "bad"));
  if (items.length === 0) items.push("None.");
  if (fleet.failedCollectors.length > 0) {
    items.push(createState(`The sites that ${fleet.failedCollectors.join(", ")} should have polled are missing. Ask again.`, "warning"));
  }
  getElement("faults").replaceChildren(...items.map((item) => createElement("li", {}, item)));
}

function renderFleet() {
  getElement("origin").textContent = `Seen from ${fleet.site} in ${(fleet.durationMs / 1000).toFixed(1)} s,`;
  getElement("answered-count").textContent = `${fleet.answeredSiteCount} of ${fleet.siteCount}`;
  getElement("planned-count").textContent = fleet.plannedSites.length > 0 ? `, without ${fleet.plannedSites.length} planned` : "";
  getElement("unhealthy-count").textContent = fleet.unhealthySites.length;
  getElement("breach-count").textContent = `${sumField(fleet.policies, "outOfSlaFlowCount")} of ${sumField(fleet.policies, "flowCount")}`;
  getElement("metered-rate").textContent = formatRate(sumField(fleet.meteredSites, "flowRateBps"));
  renderFaults();
  renderRegions();
  renderSiteLists();
  renderClusters();
  renderTable(getElement("policies"), [
    { title: "Policy", getCell: ({ policy }) => policy },
    { title: "Flows", numeric: true, getCell: (policy) => policy.flowCount },
    { title: "Out of SLA", numeric: true, getCell: (policy) => policy.outOfSlaFlowCount },
  ], fleet.policies, "No flows.");
  renderTable(getElement("settings"), [
    { title: "Setting", getCell: ({ name }) => name },
    { title: "Sites", numeric: true, getCell: ({ sites }) => sites.length },
    { title: "Names", wrapped: true, getCell: ({ sites }) => formatSiteNames(sites) },
  ], fleet.unappliedSettings, "None.");
  renderTable(getElement("software"), [
    { title: "Version", getCell: ({ version }) => Number(version) || "catching up" },
    { title: "Release", getCell: ({ release }) => release },
    { title: "Sites", numeric: true, getCell: ({ sites }) => sites.length },
    { title: "Names", wrapped: true, getCell: ({ sites }) => formatSiteNames(sites) },
  ], fleet.software, "");
  renderAge();
}

function renderAge() {
  if (fleet) getElement("age").textContent = `${formatDuration(Math.max(0, Date.now() - receiveTime) / 1000)} ago.`;
}

async function refreshFleet() {
  if (document.hidden) return null;
  getElement("refresh").disabled = true;
  try {
    [fleet] = await Promise.all([fetchJSON("fleet"), refreshSite()]);
    receiveTime = Date.now();
    renderFleet();
    return describeFleet();
  } finally {
    getElement("refresh").disabled = false;
  }
}

const pollNow = startPolling({
  refresh: refreshFleet, intervalMs: refreshIntervalMs, maxAgeMs: refreshIntervalMs + maxQueryDurationMs, staleText: "No answer from the gateway",
});
getElement("refresh").addEventListener("click", pollNow);
document.addEventListener("visibilitychange", pollNow);
getElement("site-filter").addEventListener("input", () => fleet && renderSiteLists());
addEventListener("hashchange", () => {
  renderSite(getSelectedSite(), { className: "muted", text: "Asking the site" });
  getElement("site").scrollIntoView({ block: "nearest" });
  refreshSite();
});
setInterval(renderAge, 1_000);
