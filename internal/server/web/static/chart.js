// Line charts of path measurements over time.

const margin = { left: 32, right: 4, top: 8, bottom: 20 };
const minSpanMs = 30_000;
// A longer interval between two samples is drawn as a gap.
const maxSampleIntervalMs = 5_000;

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

// renderChart draws one metric. A series is {color, samples: [{time, measurements}]}, with at least one sample.
export function renderChart(svg, metric, seriesList, now) {
  const { width, height } = svg.getBoundingClientRect();
  const samples = seriesList.flatMap((series) => series.samples);
  const limit = roundUpAxisLimit(samples.reduce((max, sample) => Math.max(max, sample.measurements?.[metric] ?? 0), 1));
  const spanMs = Math.max(minSpanMs, ...seriesList.map((series) => now - series.samples[0].time));
  const right = width - margin.right, bottom = height - margin.bottom;
  const scaleX = (time) => right - ((now - time) / spanMs) * (right - margin.left);
  const scaleY = (value) => bottom - (value / limit) * (bottom - margin.top);

  const formatSegment = ({ time, measurements }, index, seriesSamples) => {
    if (!measurements) return "";
    const previous = seriesSamples[index - 1];
    const isConnected = previous?.measurements && time - previous.time <= maxSampleIntervalMs;
    const point = `${scaleX(time).toFixed(1)} ${scaleY(measurements[metric]).toFixed(1)}`;
    return isConnected ? `L${point}` : `M${point}h0`;
  };
  svg.replaceChildren(
    ...[0, limit / 2, limit].flatMap((value) => [
      createSVGElement("line", { x1: margin.left, x2: right, y1: scaleY(value), y2: scaleY(value) }),
      createSVGElement("text", { x: margin.left - 5, y: scaleY(value) + 4, "text-anchor": "end" }, value),
    ]),
    createSVGElement("text", { x: margin.left, y: height - 4 }, `${Math.round(spanMs / 1000)} s ago`),
    createSVGElement("text", { x: right, y: height - 4, "text-anchor": "end" }, "now"),
    ...seriesList.map((series) => createSVGElement("path", { stroke: series.color, d: series.samples.map(formatSegment).join("") })),
  );
}
