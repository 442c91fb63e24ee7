// Renders the live page's table of routes. A mesh may have 100,000, so it asks only when the page loads and when the filter changes.

import { fetchJSON } from "./poll.js";
import { createElement, createState, renderTable } from "./table.js";

const filter = document.getElementById("route-filter");
const table = document.getElementById("routes");

function formatRouteSite({ site, learned, exclusion }) {
  const name = site + (learned ? " (learned)" : "");
  return createElement("div", {}, exclusion ? createState(`${name}: ${exclusion}`, "warning") : name);
}

const columns = [
  { title: "Prefix", getCell: ({ prefix }) => prefix },
  { title: "Service", getCell: ({ service }) => service || null },
  { title: "Sites, the preferred first", wrapped: true, getCell: ({ sites }) => createElement("span", {}, ...sites.map(formatRouteSite)) },
];

export async function refreshRoutes() {
  const text = filter.value.trim();
  try {
    const isAddress = /^[\d.]+(\/\d+)?$|:/.test(text);
    const { routes, omittedRouteCount } = await fetchJSON("routes", isAddress ? { destination: text } : { site: text });
    if (text !== filter.value.trim()) return;
    renderTable(table, columns, routes, text ? "No route matches." : "No routes.");
    if (omittedRouteCount > 0) table.caption.textContent = `Showing ${routes.length} of ${routes.length + omittedRouteCount}.`;
  } catch (error) {
    renderTable(table, columns, [], error.message);
  }
}

filter.addEventListener("change", refreshRoutes);
