// The notice that lists the coverage that a result lacks.

/** @import { Missing } from "../types.js" */
import { createBlock, createElement, createTable } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

const maxListedRanges = 200;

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
  not_indexed: "not indexed yet",
};

/** @type {Record<string, string>} */
const reasonLabels = { ...searchReasonLabels, clock_skew: "its clock and a peer's differ by more than 2 s" };

/**
 * @param {Missing[]} missing
 * @param {string} timeZone
 * @returns {HTMLElement | false}
 */
export function createMissingNotice(missing, timeZone) {
  if (missing.length === 0) return false;
  const formatHost = (/** @type {Missing} */ range) => (range.host === allHosts ? "all hosts" : range.host);
  const hosts = [...new Set(missing.map(formatHost))];
  const hostList = hosts.length > 4 ? formatCount(hosts.length, "host") : hosts.join(", ");
  const rows = missing
    .slice(0, maxListedRanges)
    .map((range) => [
      formatHost(range),
      formatTime(range.start, timeZone),
      formatTime(range.end, timeZone),
      reasonLabels[range.reason] ?? range.reason,
    ]);
  return createElement(
    "details",
    { class: "notice warning" },
    createElement("summary", {}, `Partial result: ${formatCount(missing.length, "range")} missing on ${hostList}`),
    createBlock("scroll", createTable(["Host", "From", "To", "Reason"], rows)),
  );
}
