// Polling for a page with #health and main. Data that is no longer current is dimmed, and the header gives its age.

import { formatClockTime, formatDuration } from "./format.js";

const requestTimeoutMs = 5_000;

export async function fetchJSON(endpoint, parameters = {}) {
  const response = await fetch(`api/${endpoint}?${new URLSearchParams(parameters)}`, { signal: AbortSignal.timeout(requestTimeoutMs) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// startPolling calls refresh again intervalMs after each call has ended. refresh resolves
// to the header's {className, text}, or to null if the source had nothing new. Data is stale after maxAgeMs
// without news, whether requests fail, hang or return nothing new. The returned function polls at once.
export function startPolling({ refresh, intervalMs, staleText, maxAgeMs = 3_000 }) {
  let health = { className: "muted", text: "Loading" };
  let updateTime = Date.now();
  let hasData = false;
  let error = null;
  let timer = null; // null while a poll runs

  const renderHealth = () => {
    const ageMs = Date.now() - updateTime;
    const isStale = error !== null || ageMs > maxAgeMs;
    const age = hasData ? ` The data below is from ${formatClockTime(updateTime)}, ${formatDuration(ageMs / 1000)} ago.` : "";
    const cause = error ? ` (${error.message.trim()})` : "";
    const { className, text } = isStale ? { className: "bad", text: `${staleText}${cause}.${age}` } : health;
    const element = document.getElementById("health");
    element.className = `state ${className}`;
    if (element.textContent !== text) element.textContent = text;
    document.querySelector("main").classList.toggle("disconnected", isStale);
  };
  const poll = async () => {
    clearTimeout(timer);
    timer = null;
    try {
      const next = await refresh();
      if (next) [health, updateTime, hasData] = [next, Date.now(), true];
      error = null;
    } catch (cause) {
      error = cause;
    }
    renderHealth();
    timer = setTimeout(poll, intervalMs);
  };
  setInterval(renderHealth, 500);
  poll();
  return () => timer === null || poll();
}
