// The header's verdict. A gateway that is ready can still be degraded.

// A hub nearly always has a few peers down, which is their fault and not its own.
const maxUnreachablePeerShare = 0.1;
// The usual limit for calls. An uplink's loss is the median over its paths, so one bad peer does not raise it.
export const maxUplinkLossPercent = 1;

const listNames = (items) => items.map((item) => item.name).join(", ");

function abbreviateList(texts) {
  return texts.length > 1 ? `${texts[0]}, and ${texts.length - 1} more` : texts[0];
}

function listDegradations(status) {
  const down = status.uplinks.filter((uplink) => uplink.state !== "up");
  const lossy = status.uplinks.filter((uplink) => uplink.state === "up" && uplink.quality?.lossPercent >= maxUplinkLossPercent);
  const breached = status.policies.filter((policy) => policy.outOfSlaFlowCount > 0);
  const breachedFlowCount = breached.reduce((total, policy) => total + policy.outOfSlaFlowCount, 0);
  const withdrawn = status.services.filter((service) => service.state !== "available");
  return [
    down.length > 0 && `${down.length} of ${status.uplinks.length} uplinks down (${listNames(down)})`,
    status.peerCount - status.reachablePeerCount > maxUnreachablePeerShare * status.peerCount &&
      `${status.reachablePeerCount} of ${status.peerCount} peers reachable`,
    lossy.length > 0 && lossy.map((uplink) => `${uplink.quality.lossPercent.toFixed(0)}% loss on ${uplink.name}`).join(", "),
    breached.length > 0 &&
      `${breachedFlowCount} ${breachedFlowCount === 1 ? "flow" : "flows"} out of SLA (${abbreviateList(breached.map((policy) => policy.name))})`,
    withdrawn.length > 0 && `withdrawn from ${abbreviateList(withdrawn.map((service) => `${service.name} (${service.reason})`))}`,
  ].filter(Boolean);
}

export function describeHealth(status) {
  if (status.notReadyReason) return { className: "bad", text: `Not ready: ${status.notReadyReason}` };
  const degradations = listDegradations(status);
  return degradations.length > 0 ? { className: "warning", text: `Degraded: ${degradations.join("; ")}` } : { className: "good", text: "Ready" };
}
