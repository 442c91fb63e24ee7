// Line charts of path measurements over time.

import { createElement } from "./table.js";

const seriesColors = ["#3b7ddd", "#e08a1e", "#2ea36b", "#d1495b", "#8f6bd1", "#1aa7b8", "#a0764b", "#d667b3", "#7d8794"];
const margin = { left: 32, right: 4, top: 8, bottom: 20 };
const minSpanMs = 30_000;
// The width that each character of a label of the time axis needs, with the spacing between labels.
const labelCharacterWidth = 11.25;
const outageBarHeight = 4;

// getSeriesColor never repeats a color. Beyond the chosen ones, the golden angle keeps hues apart.
export const getSeriesColor = (index) => seriesColors[index] ?? `hsl(${Math.round(index * 137.5) % 360} 60% ${index % 2 ? 35 : 65}%)`;

export function createSeriesLabel(name, color = "transparent") {
  const label = createElement("span", { className: "series" }, name);
  label.style.borderColor = color;
  return label;
}

function createSVGElement(tagName, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return element;
}

function roundUpAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 10].find((step) => step * magnitude >= value) * magnitude;
}

// findMaxInterval returns the longest interval between two samples that is no gap. A hub takes fewer samples than a branch.
function findMaxInterval(samples) {
  const intervals = samples.slice(1).map((sample, index) => sample.time - samples[index].time).sort((a, b) => a - b);
  return Math.max(5_000, 2.5 * (intervals[Math.floor((intervals.length - 1) / 2)] ?? 0));
}

// listOutages returns the [start, end] of each run of samples that are down, which lasts until the measurement that follows it.
// Time that was not measured belongs to no outage: a fallback path is probed only while the others are down.
export function listOutages(samples) {
  const outages = [], maxIntervalMs = findMaxInterval(samples);
  let current = null;
  for (const { time, isDown, measurements } of samples) {
    if (current && (time - current[1] > maxIntervalMs || !isDown && !measurements)) current = null;
    if (isDown && !current) outages.push(current = [time, time]);
    if (current) current[1] = time;
    if (measurements) current = null;
  }
  return outages;
}

// renderChart draws one metric. A series is {name, color, samples: [{time, measurements, isDown}]}, with at least one sample.
// A sample without measurements is a gap. An outage is a shaded period under a bar of the series' color. formatTime labels the time axis.
// A series may state its outages, and the caller the span of that axis. Otherwise both follow from the samples.
export function renderChart(svg, metric, seriesList, now, formatTime, fixedSpanMs) {
  const { width, height } = svg.getBoundingClientRect();
  const samples = seriesList.flatMap((series) => series.samples);
  const limit = roundUpAxisLimit(samples.reduce((max, sample) => Math.max(max, sample.measurements?.[metric] ?? 0), 1));
  const spanMs = fixedSpanMs ?? Math.max(minSpanMs, ...seriesList.map((series) => now - series.samples[0].time));
  const right = width - margin.right, bottom = height - margin.bottom;
  const scaleX = (time) => right - ((now - time) / spanMs) * (right - margin.left);
  const scaleY = (value) => bottom - (value / limit) * (bottom - margin.top);

  const formatLine = (seriesSamples) => {
    const maxIntervalMs = findMaxInterval(seriesSamples);
    return seriesSamples.map(({ time, measurements }, index) => {
      if (!measurements) return "";
      const previous = seriesSamples[index - 1];
      const point = `${scaleX(time).toFixed(1)} ${scaleY(measurements[metric]).toFixed(1)}`;
      return previous?.measurements && time - previous.time <= maxIntervalMs ? `L${point}` : `M${point}h0`;
    }).join("");
  };
  const stepCount = Math.min(4, Math.max(1, Math.floor((right - margin.left) / (labelCharacterWidth * formatTime(now).length))));
  const createTimeLabel = (_, index) => {
    const time = now - spanMs * (1 - index / stepCount);
    const anchor = index === 0 ? "start" : index === stepCount ? "end" : "middle";
    return createSVGElement("text", { class: "time", x: scaleX(time), y: height - 4, "text-anchor": anchor }, formatTime(time));
  };
  const getOutages = (series) => series.outages ?? listOutages(series.samples);
  const createOutages = (series, lane) => getOutages(series).flatMap(([start, end]) => {
    const span = { x: scaleX(start), width: Math.max(2, scaleX(end) - scaleX(start)) };
    const band = createSVGElement("rect", { ...span, class: "outage", y: margin.top, height: bottom - margin.top });
    band.append(createSVGElement("title", {}, `${series.name} down from ${formatTime(start)} to ${formatTime(end)}`));
    return [band, createSVGElement("rect", { ...span, fill: series.color, y: margin.top + lane * outageBarHeight, height: outageBarHeight })];
  });
  svg.replaceChildren(
    ...seriesList.filter((series) => getOutages(series).length > 0).flatMap(createOutages),
    ...[0, limit / 2, limit].flatMap((value) => [
      createSVGElement("line", { x1: margin.left, x2: right, y1: scaleY(value), y2: scaleY(value) }),
      createSVGElement("text", { x: margin.left - 5, y: scaleY(value) + 4, "text-anchor": "end" }, value),
    ]),
    ...Array.from({ length: stepCount + 1 }, createTimeLabel),
    ...seriesList.map((series) => createSVGElement("path", { stroke: series.color, d: formatLine(series.samples) })),
  );
}
