// Renders the history that the URL's query selects: this gateway's, or without flows that of the site in "gateway".

import { createSeriesLabel, getSeriesColor, renderChart } from "./chart.js";
import { formatClockTime, formatDateTime, formatDuration, formatPath, formatQuality, formatRate, formatSize, formatTuple } from "./format.js";
import { fetchJSON } from "./poll.js";
import { createDetailedCell, renderTable } from "./table.js";

// One request covers at most a day.
const maxRequestSeconds = 86_400;
const stayCauses = {
  remote_owner: "the remote site decides", no_alternative: "no other path was alive", no_better_path: "no other path met the SLA",
  dwell: "it had moved within 30 s", pending: "a move was being confirmed",
};

const getElement = (id) => document.getElementById(id);
const formatFlow = ({ tuple, flowId }) => tuple ? formatTuple(tuple) : `flow ${flowId}`;
const formatOwner = ({ inbound }) => inbound ? "inbound" : "owned";
const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
const compareTimes = (a, b) => Date.parse(b.time) - Date.parse(a.time);

// fetchHistory returns the responses for each day of the period, oldest first.
async function fetchHistory({ period, ...filters }) {
  const responses = [];
  for (let age = 0; age < period; age += maxRequestSeconds) {
    responses.unshift(await fetchJSON("history", { ...filters, age, seconds: Math.min(maxRequestSeconds, period - age) }));
  }
  return responses;
}

function formatMoveEnd(path, sample) {
  return path && createDetailedCell(formatPath(path), sample?.down ? "down" : formatQuality(sample?.quality) ?? "not measured");
}

function renderMoves(moves) {
  renderTable(getElement("moves"), [
    { title: "Time", getCell: ({ time }) => formatDateTime(time) },
    { title: "Flow", getCell: (move) => createDetailedCell(formatFlow(move), formatOwner(move)) },
    { title: "Policy", getCell: ({ policy }) => policy },
    { title: "Reason", getCell: ({ reason }) => reason },
    { title: "From", wrapped: true, getCell: (move) => formatMoveEnd(move.from, move.fromSample) },
    { title: "To", wrapped: true, getCell: (move) =>
      move.reason === "second_path" ? createDetailedCell(formatPath(move.secondPath), "as a second path") : formatMoveEnd(move.to, move.toSample) },
  ], moves.sort(compareTimes), "No recorded flow moved. Flows of priority 0 and 1 are always recorded, and others while out of SLA.");
}

function renderStays(table, stays, firstColumn, emptyText) {
  const getIncident = (stay) => stay.outOfSla ?? stay.hiddenByCopies;
  const formatSeconds = (stay) => formatDuration(getIncident(stay).seconds) + (stay.outOfSla ? "" : ", hidden by copies");
  renderTable(table, [
    firstColumn,
    { title: "Policy", getCell: ({ policy }) => policy },
    { title: "Path", wrapped: true, getCell: ({ path }) => formatPath(path) },
    { title: "Since", getCell: (stay) => formatDateTime(getIncident(stay).period.startTime) },
    { title: "Out of SLA", getCell: formatSeconds },
    { title: "Cause", wrapped: true,
      getCell: (stay) => createDetailedCell(getIncident(stay).breaches.join(", "), formatQuality(getIncident(stay).quality?.worst) ?? "") },
    { title: "Stayed because", wrapped: true, getCell: (stay) => stayCauses[getIncident(stay).stayCause] },
  ], stays.filter(getIncident).sort((a, b) => (b.outOfSla?.seconds ?? 0) - (a.outOfSla?.seconds ?? 0)), emptyText);
}

// listUplinkSeries gives each row of an uplink a sample at its start. A row with an outage is down until its end.
function listUplinkSeries(rows) {
  return [...Map.groupBy(rows, ({ uplink }) => uplink)].map(([name, uplinkRows], index) => ({
    name, color: getSeriesColor(index), rows: uplinkRows,
    outages: uplinkRows.filter(({ quality }) => quality?.downSeconds > 0).map(({ period }) => [Date.parse(period.startTime), Date.parse(period.endTime)]),
    samples: uplinkRows.map(({ period, quality, peakFlowRateBps }) =>
      ({ time: Date.parse(period.startTime), measurements: quality?.mean && { ...quality.mean, loadMbit: peakFlowRateBps / 1e6 } })),
  }));
}

function renderUplinks(rows, startTime, endTime) {
  const seriesList = listUplinkSeries(rows);
  const formatTime = endTime - startTime > maxRequestSeconds * 1000 ? formatDateTime : formatClockTime;
  const renderCharts = () => {
    for (const svg of document.querySelectorAll("svg")) renderChart(svg, svg.dataset.metric, seriesList, endTime, formatTime, endTime - startTime);
  };
  renderCharts();
  addEventListener("resize", renderCharts);
  const formatMean = (series, metric, digits) => {
    const measuredSeconds = sumValues(series.rows, ({ quality }) => quality?.measuredSeconds ?? 0);
    const sum = sumValues(series.rows, ({ quality }) => quality?.mean ? quality.mean[metric] * quality.measuredSeconds : 0);
    return measuredSeconds ? (sum / measuredSeconds).toFixed(digits) : null;
  };
  renderTable(getElement("uplinks"), [
    { title: "Uplink", getCell: ({ name, color }) => createSeriesLabel(name, color) },
    { title: "Down for", numeric: true, getCell: (series) => formatDuration(sumValues(series.rows, ({ quality }) => quality?.downSeconds ?? 0)) },
    { title: "Mean round trip, ms", numeric: true, getCell: (series) => formatMean(series, "latencyMs", 1) },
    { title: "Mean loss, %", numeric: true, getCell: (series) => formatMean(series, "lossPercent", 2) },
    { title: "Peak load", numeric: true, getCell: (series) => formatRate(Math.max(...series.rows.map((row) => Number(row.peakFlowRateBps)))) },
  ], seriesList, "No records in this period.");
}

// renderTraffic sums the rows of each day.
function renderTraffic(rows) {
  const sums = [...Map.groupBy(rows, ({ uplink, policy }) => JSON.stringify([uplink, policy])).values()].map((parts) => ({
    ...parts[0], sentBytes: sumValues(parts, (row) => Number(row.sentBytes)), receivedBytes: sumValues(parts, (row) => Number(row.receivedBytes)),
  }));
  const getSize = ({ sentBytes, receivedBytes }) => sentBytes + receivedBytes;
  sums.sort((a, b) => a.uplink.localeCompare(b.uplink) || !a.policy - !b.policy || getSize(b) - getSize(a));
  renderTable(getElement("traffic"), [
    { title: "Uplink", getCell: ({ uplink }) => uplink },
    { title: "Policy", getCell: ({ policy }) => policy || "(others)" },
    { title: "Sent", numeric: true, getCell: ({ sentBytes }) => formatSize(sentBytes) },
    { title: "Received", numeric: true, getCell: ({ receivedBytes }) => formatSize(receivedBytes) },
  ], sums, "No records. They need the forwarder, and a search without an address or a remote site.");
}

function listNotes(join, gateway) {
  const gapSeconds = sumValues(join("gaps"), ({ startTime, endTime }) => (Date.parse(endTime) - Date.parse(startTime)) / 1000);
  const formatLists = (field) => [...new Set(join(field))].join(", ");
  return [
    gapSeconds >= 1 && `${formatDuration(gapSeconds)} of the period have no records.`,
    formatLists("truncatedLists") && `There are more ${formatLists("truncatedLists")}; narrow the search.`,
    formatLists("incompleteLists") && `The gateway had more ${formatLists("incompleteLists")} than its history has room for.`,
    gateway && `Another site's flows need an operator's key: pathmesh history --gateway ${gateway}`,
  ].filter(Boolean);
}

function renderHistory(responses, gateway) {
  const join = (field) => responses.flatMap((response) => response[field]);
  getElement("title").textContent = `History of ${responses[0].site}`;
  getElement("notes").textContent = listNotes(join, gateway).join(" ");
  renderMoves(join("moves"));
  renderStays(getElement("flows"), join("flows"),
    { title: "Flow", getCell: (stay) => createDetailedCell(formatFlow(stay), formatOwner(stay)) }, "No recorded flow was out of SLA.");
  renderStays(getElement("breaches"), join("breaches"), { title: "Flows", getCell: ({ flowCount }) => flowCount }, "None.");
  renderUplinks(join("uplinks"), Date.parse(responses[0].period.startTime), Date.parse(responses.at(-1).period.endTime));
  renderTraffic(join("policyTraffic"));
  renderTable(getElement("events"), [
    { title: "Time", getCell: ({ time }) => formatDateTime(time) },
    { title: "Event", getCell: ({ kind }) => kind },
    { title: "Details", wrapped: true, getCell: ({ summary }) => summary },
  ], join("events").sort(compareTimes), "No events.");
}

function setProgress(text, className) {
  Object.assign(getElement("progress"), { textContent: text, className });
}

const form = document.querySelector("form");
for (const [name, value] of new URLSearchParams(location.search)) {
  if (form.elements.namedItem(name)) form.elements.namedItem(name).value = value.trim();
}
form.elements.period.value ||= "3600"; // A value that is no option selects none.
const selection = Object.fromEntries(new FormData(form));
for (const element of document.querySelectorAll(".local")) element.hidden = Boolean(selection.gateway);
setProgress("Loading", "state muted");
try {
  renderHistory(await fetchHistory(selection), selection.gateway);
  setProgress(`As of ${formatClockTime(Date.now())}`, "muted");
} catch (error) {
  setProgress(error.message, "state bad");
  document.querySelector("main").classList.add("failed");
}
