// The lab's live view. It polls for new samples and redraws from them.

import { renderChart } from "./shared/chart.js";
import { fetchJSON, startPolling } from "./shared/poll.js";
import { createElement, renderTable } from "./shared/table.js";

const pollIntervalMs = 500;
const historySeconds = 240;
const colors = ["#3b82f6", "#e8890c", "#10a37f", "#c355d6", "#dc4a44", "#8a8f98"];

let samples = [];

const getElement = (id) => document.getElementById(id);
const getColor = (carrierIndex) => colors[carrierIndex % colors.length];
const getLoadPercent = (trunk) => (100 * trunk.load_mbit) / trunk.capacity_mbit;
const sum = (items, getValue) => items.reduce((total, item) => total + getValue(item), 0);
const countFlows = (sample, kind) => sum(sample.regions, (region) => region.flows[kind]);
const formatCount = (count) => Math.round(count).toLocaleString("en-US");
const formatFragment = (region) => `#${encodeURIComponent(region.name)}`;

// findSelectedRegion returns the index of the region in the URL's fragment, or else of the one with the most load.
function findSelectedRegion(regions) {
  const selectedIndex = regions.findIndex((region) => formatFragment(region) === location.hash);
  if (selectedIndex >= 0) return selectedIndex;
  const loads = regions.map((_, index) => sum(samples, (sample) => sum(sample.regions[index].trunks, (trunk) => trunk.load_mbit)));
  return loads.indexOf(Math.max(...loads));
}

function renderTotals(sample) {
  getElement("identity").textContent = `Scenario ${sample.scenario}, strategy ${sample.strategy}`;
  getElement("run-time").textContent = `${formatCount(sample.seconds)} s`;
  getElement("gateway-count").textContent =
    ["running_count", "gateway_count"].map((field) => formatCount(sum(sample.regions, (region) => region[field]))).join(" of ");
  for (const kind of ["placed", "moved", "refused"]) getElement(`${kind}-count`).textContent = formatCount(countFlows(sample, kind));
}

function renderCharts(latest, regionIndex) {
  const region = latest.regions[regionIndex];
  const buildSeries = (color, measure) =>
    ({ color, samples: samples.map((sample, index) => ({ time: sample.seconds * 1000, measurements: measure(sample, samples[index - 1]) })) });
  const trunkSeries = region.trunks.map((_, carrierIndex) => buildSeries(getColor(carrierIndex), (sample) => {
    const trunk = sample.regions[regionIndex].trunks[carrierIndex];
    return { load: getLoadPercent(trunk), loss: trunk.loss_percent };
  }));
  const moveSeries = buildSeries("currentColor", (sample, previous) =>
    previous && { moves: (countFlows(sample, "moved") - countFlows(previous, "moved")) / (sample.seconds - previous.seconds) });
  const formatRunTime = (time) => time < 0 ? "" : `${formatCount(time / 1000)} s`;
  renderChart(getElement("load-chart"), "load", trunkSeries, latest.seconds * 1000, formatRunTime);
  renderChart(getElement("loss-chart"), "loss", trunkSeries, latest.seconds * 1000, formatRunTime);
  renderChart(getElement("move-chart"), "moves", [moveSeries], latest.seconds * 1000, formatRunTime);

  getElement("region-name").textContent = `Region ${region.name}`;
  getElement("legend").replaceChildren(...region.trunks.map((trunk, carrierIndex) => {
    const label = createElement("span", { className: "series" }, trunk.carrier);
    label.style.borderColor = getColor(carrierIndex);
    return label;
  }));
}

function createTrunkCell(trunk) {
  const percent = getLoadPercent(trunk);
  const cell = createElement("span", { title: `${formatCount(trunk.load_mbit)} of ${formatCount(trunk.capacity_mbit)} Mbit/s` },
    createElement("meter", { max: 100, low: 80, high: 99.9, optimum: 0, value: percent }), `${formatCount(percent)}% `);
  if (trunk.loss_percent >= 100) {
    cell.append(createElement("span", { className: "bad" }, "failed"));
  } else if (trunk.loss_percent > 0 || trunk.delay_ms >= 10) {
    const text = `${formatCount(trunk.delay_ms)} ms, ${trunk.loss_percent.toFixed(1)}% loss`;
    cell.append(createElement("span", { className: percent > 100 ? "bad" : "warning" }, text));
  }
  return cell;
}

function renderRegions({ regions }, selectedIndex) {
  const createLink = (region) =>
    createElement("a", { href: formatFragment(region), ariaCurrent: region === regions[selectedIndex] ? "true" : null }, region.name);
  renderTable(getElement("regions"), [
    { title: "Region", getCell: createLink },
    { title: "Gateways", getCell: (region) => `${region.running_count} of ${region.gateway_count}`, numeric: true },
    { title: "Moves", getCell: (region) => formatCount(region.flows.moved), numeric: true },
    ...regions[0].trunks.map(({ carrier }, index) => ({ title: carrier, getCell: (region) => createTrunkCell(region.trunks[index]) })),
  ], regions, "");
}

function renderFaults({ faults, warnings, seconds }) {
  renderTable(getElement("faults"), [
    { title: "ID", getCell: (fault) => fault.id },
    { title: "Fault", getCell: (fault) => fault.description },
    { title: "Begins", getCell: (fault) => fault.start_seconds > seconds ? `in ${formatCount(fault.start_seconds - seconds)} s` : "active" },
    { title: "Ends", getCell: (fault) => fault.end_seconds ? `in ${formatCount(fault.end_seconds - seconds)} s` : "when healed" },
  ], faults ?? [], "None. Add one with pathmesh-lab fault.");
  getElement("warnings").replaceChildren(...(warnings ?? []).map((warning) => createElement("li", {}, warning)));
}

function renderPage() {
  const latest = samples.at(-1);
  if (!latest) return;
  const regionIndex = findSelectedRegion(latest.regions);
  renderTotals(latest);
  renderCharts(latest, regionIndex);
  renderRegions(latest, regionIndex);
  renderFaults(latest);
}

// refreshPage returns null unless the lab's run time has advanced.
async function refreshPage() {
  const lastSeconds = samples.at(-1)?.seconds ?? -1;
  const received = await fetchJSON("samples", { after: lastSeconds });
  const { seconds = lastSeconds, warnings } = received.at(-1) ?? {};
  if (seconds < lastSeconds) location.reload(); // Another lab has started.
  if (seconds <= lastSeconds) return null;
  samples = [...samples, ...received.filter((sample) => sample.seconds > lastSeconds)]
    .filter((sample) => sample.seconds > seconds - historySeconds);
  renderPage();
  return warnings ? { className: "warning", text: "Running, with warnings below" } : { className: "good", text: "Running" };
}

addEventListener("hashchange", renderPage);
startPolling({ refresh: refreshPage, intervalMs: pollIntervalMs, staleText: "The lab is frozen or has stopped" });
