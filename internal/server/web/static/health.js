// Shows the gateway's verdict on a site. The pages judge nothing themselves, so they agree with the commands.

import { createState } from "./table.js";

const siteClasses = { healthy: "good", degraded: "warning", not_ready: "bad" };
const uplinkClasses = { up: "good", degraded: "warning", unknown: "warning", down: "bad" };

// describeHealth returns the {className, text} of a SiteHealth. Only the site itself has notReadyReason.
export function describeHealth({ state, summary }, notReadyReason) {
  const text = { healthy: "Healthy", degraded: `Degraded: ${summary}` }[state] ?? `Not ready: ${notReadyReason || summary.replace(/^not ready \((.*?)\)/, "$1")}`;
  return { className: siteClasses[state], text };
}

// createUplinkState renders an UplinkHealth.
export function createUplinkState({ state, drained, summary }) {
  return createState(summary, drained && state === "up" ? "warning" : uplinkClasses[state]);
}
