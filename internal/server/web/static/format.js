// Formats quantities for the pages.

function formatQuantity(value, unit) {
  const exponent = Math.min(3, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return `${Number((value / 1000 ** exponent).toFixed(1))} ${["", "k", "M", "G"][exponent]}${unit}`;
}

export const formatRate = (bitsPerSecond) => formatQuantity(bitsPerSecond, "bit/s");
export const formatSize = (byteCount) => formatQuantity(byteCount, "B");

export function formatDuration(seconds) {
  const [unitSeconds, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.floor(seconds / unitSeconds)} ${unit}`;
}

export const formatClockTime = (time) => new Date(time).toLocaleTimeString([], { hourCycle: "h23", timeStyle: "medium" });
export const formatDateTime = (time) => `${new Date(time).toLocaleDateString([], { month: "short", day: "numeric" })} ${formatClockTime(time)}`;

export const formatTuple = ({ protocol, source, destination }) => `${protocol} ${source} > ${destination}`;

export function formatPath(path) {
  const relay = path.relayId ? `${path.relay}:${path.relayInUplink}/${path.relayOutUplink} > ` : "";
  return `${path.localUplink} > ${relay}${path.site}:${path.remoteUplink}`;
}

// formatQuality returns null without measurements.
export const formatQuality = (quality) =>
  quality ? `${quality.latencyMs.toFixed(1)} ms, jitter ${quality.jitterMs.toFixed(1)} ms, loss ${quality.lossPercent.toFixed(1)}%` : null;
