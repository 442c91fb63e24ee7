// Renders the fleet page. A query reaches every site, so the page makes one when it loads and one for each click.

import { formatDuration, formatRate } from "./format.js";
import { createElement, renderTable } from "./table.js";

const requestTimeoutMs = 10_000;
const maxSiteNameCount = 5;

let fleet;
let receiveTime;

const getElement = (id) => document.getElementById(id);
const createState = (text, className) => createElement("span", { className: `state ${className}` }, text);
const sumField = (items, field) => items.reduce((sum, item) => sum + Number(item[field]), 0);
const formatSiteNames = (names) => names.slice(0, maxSiteNameCount).join(", ") + (names.length > maxSiteNameCount ? ", …" : "");
const siteColumns = [{ title: "Site", getCell: ({ site }) => site }, { title: "Region", getCell: ({ region }) => region }];

function describeHealth() {
  const silentCount = fleet.unansweredSites.length;
  if (fleet.faults.length > 0) return createState(`Suspected shared faults: ${fleet.faults.length}`, "bad");
  if (silentCount + fleet.unhealthySites.length === 0) return createState("All sites are healthy", "good");
  return createState(`${fleet.unhealthySites.length} unhealthy, ${silentCount} without an answer`, "warning");
}

function describeCarrier(carrier) {
  if (!carrier) return null;
  const counts = {
    down: carrier.downCount, degraded: carrier.degradedCount, unknown: carrier.unknownCount, drained: carrier.drainedCount,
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

function renderSiteLists() {
  const filter = getElement("site-filter").value.trim().toLowerCase();
  const renderList = (id, columns, sites) => renderTable(getElement(id), [...siteColumns, ...columns],
    sites.filter(({ site, region, summary = "" }) => `${site} ${region} ${summary}`.toLowerCase().includes(filter)),
    filter ? "No site matches." : "None.");
  renderList("unhealthy", [{ title: "Problems", wrapped: true, getCell: ({ summary }) => summary }], fleet.unhealthySites);
  renderList("unanswered", [
    { title: "State", getCell: ({ heard }) => heard ? "slow, or down for only seconds" : "down or cut off" },
  ], fleet.unansweredSites);
  renderList("metered", [
    { title: "Flows", numeric: true, getCell: (site) => site.flowCount },
    { title: "Load", numeric: true, getCell: (site) => formatRate(site.flowRateBps) },
  ], fleet.meteredSites);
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
  getElement("health").replaceChildren(describeHealth());
  getElement("answered-count").textContent = `${fleet.answeredSiteCount} of ${fleet.siteCount}`;
  getElement("unhealthy-count").textContent = fleet.unhealthySites.length;
  getElement("breach-count").textContent = `${sumField(fleet.policies, "outOfSlaFlowCount")} of ${sumField(fleet.policies, "flowCount")}`;
  getElement("metered-rate").textContent = formatRate(sumField(fleet.meteredSites, "flowRateBps"));
  renderFaults();
  renderRegions();
  renderSiteLists();
  renderTable(getElement("policies"), [
    { title: "Policy", getCell: ({ policy }) => policy },
    { title: "Flows", numeric: true, getCell: (policy) => policy.flowCount },
    { title: "Out of SLA", numeric: true, getCell: (policy) => policy.outOfSlaFlowCount },
  ], fleet.policies, "No flows.");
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
  getElement("refresh").disabled = true;
  try {
    const response = await fetch("api/fleet", { signal: AbortSignal.timeout(requestTimeoutMs) });
    if (!response.ok) throw new Error(await response.text());
    fleet = await response.json();
    receiveTime = Date.now();
    renderFleet();
    document.querySelector("main").classList.remove("disconnected");
  } catch (error) {
    getElement("health").replaceChildren(createState(`No answer from the gateway: ${error.message}`, "bad"));
    document.querySelector("main").classList.add("disconnected");
  }
  getElement("refresh").disabled = false;
}

getElement("refresh").addEventListener("click", refreshFleet);
getElement("site-filter").addEventListener("input", () => fleet && renderSiteLists());
setInterval(renderAge, 1_000);
refreshFleet();
