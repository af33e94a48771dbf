// The notice that lists the coverage that a result lacks.

/** @import { Missing, Site } from "../types.js" */
import { createBlock, createElement, createSpan, createTable } from "./dom.js";
import { formatCount, formatTime, measureDuration } from "./format.js";

const maxListedRanges = 200;
/** How much later than the first a host's capture can start, or how much before the last end, without being named. */
const edgeTolerance = 50e6;

/** The host of a missing range that applies to every host. */
export const allHosts = "*";

/**
 * The reasons that a search can give.
 * @type {Record<string, string>}
 */
export const searchReasonLabels = {
  not_captured: "not captured",
  not_flushed: "not delivered by the agent",
  unavailable: "no reachable collector has it",
  expired: "deleted after the retention period",
  not_understood: "captured, but not understood",
  not_indexed: "not indexed yet",
};

/** @type {Record<string, string>} */
const reasonLabels = { ...searchReasonLabels, clock_skew: "its clock and a peer's differ by more than 2 s" };

/** @param {Missing} range */
export function describeReason({ reason, detail }) {
  const label = reasonLabels[reason] ?? reason;
  return detail ? `${label}: ${detail}` : label;
}

/**
 * Reports whether range lacks data only because the captures of the whole site had not started, or had ended.
 * @param {Missing} range
 * @param {Site} [site]
 */
export function isBeyondCaptures(range, site) {
  if (!site?.earliest_start || !site.latest_end || !["not_captured", "not_flushed"].includes(range.reason))
    return false;
  if (range.detail) return false;
  return (
    Math.min(measureDuration(site.earliest_start, range.end), measureDuration(range.start, site.latest_end)) <=
    edgeTolerance
  );
}

/**
 * Names the hosts that lack data while the others have it, apart from the time beyond all captures.
 * @param {Missing[]} missing
 * @param {string} timeZone
 * @param {Site} [site]
 * @returns {HTMLElement | false}
 */
export function createMissingNotice(missing, timeZone, site) {
  if (missing.length === 0) return false;
  const formatHost = (/** @type {Missing} */ range) => (range.host === allHosts ? "all hosts" : range.host);
  const { within = [], beyond = [] } = Object.groupBy(missing, (range) =>
    isBeyondCaptures(range, site) ? "beyond" : "within",
  );
  const hosts = within.some((range) => range.host === allHosts) ? ["all hosts"] : [...new Set(within.map(formatHost))];
  const hostList = hosts.length > 4 ? formatCount(hosts.length, "host") : hosts.join(", ");
  const reasons = [...new Set(within.map(describeReason))];
  const findings = [];
  if (within.length > 0) {
    const reason = reasons.length === 1 ? ` (${reasons[0]})` : "";
    findings.push(`${formatCount(within.length, "range")} missing on ${hostList}${reason}`);
  }
  if (beyond.length > 0 && site?.earliest_start && site.latest_end) {
    const [start, end] = [site.earliest_start, site.latest_end].map((time) => formatTime(time, timeZone));
    findings.push(`the window reaches beyond the captures, which run from ${start} to ${end}`);
  }
  const rows = [...within, ...beyond]
    .slice(0, maxListedRanges)
    .map((range) => [
      formatHost(range),
      formatTime(range.start, timeZone),
      formatTime(range.end, timeZone),
      createSpan("wrap", describeReason(range)),
    ]);
  return createElement(
    "details",
    { class: "notice warning" },
    createElement("summary", {}, `Partial result: ${findings.join("; ")}`),
    createBlock("scroll", createTable(["Host", "From", "To", "Reason"], rows)),
  );
}
