// The coverage map: for each host, which parts of the window were captured, and what its tap saw.

/** @import { Missing, SearchResult, Site } from "../types.js" */
import { fetchJSON } from "./api.js";
import { createBlock, createElement, createErrorNotice, createShape, createSpan, createTable } from "./dom.js";
import { formatCount, formatDuration, formatNumber, formatTime, measureDuration } from "./format.js";
import { allHosts, describeReason, searchReasonLabels } from "./missing.js";
import { buildLink, getRoute, getTimeZone, windowParameters } from "./route.js";
import { createTimeAxis, locateRange } from "./time-axis.js";
import { createWindowForm, loadWindowPage, setKnownSite } from "./window-form.js";

const stripHeight = 14;

/** @param {AbortSignal} signal */
export async function loadCoveragePage(signal) {
  const [title, form] = ["Coverage", createWindowForm([])];
  /** @type {Site} Unlike the other pages, this one is wrong without the present list of hosts. */
  let site;
  try {
    site = await fetchJSON("site", new URLSearchParams(), signal);
  } catch (error) {
    return { title, content: [form, createErrorNotice(error)] };
  }
  setKnownSite(site);
  return loadWindowPage({ title, form, path: "search", signal }, (result) => [
    createCoverageMap(site, result),
    createShortCaptureNote(site, result, signal),
  ]);
}

/**
 * Names the captures with which the default window ends, if others continue.
 * @param {Site} site
 * @param {SearchResult} result
 * @param {AbortSignal} signal
 */
function createShortCaptureNote({ latest_end = "" }, { end }, signal) {
  if (latest_end <= end || windowParameters.some((name) => getRoute().parameters.has(name))) return false;
  const lead = formatDuration(measureDuration(end, latest_end));
  const note = createBlock("notice short-captures", `The window ends ${lead} before the last capture does.`);
  const nameHosts = (/** @type {SearchResult} */ { missing }) => {
    const uncaptured = missing.filter((range) => range.reason === "not_captured" && range.end >= latest_end);
    const hosts = new Set(uncaptured.filter((range) => range.start <= end).map((range) => range.host));
    if (hosts.size > 0) note.append(` Shortest: ${[...hosts].join(", ")}.`);
  };
  const showError = (/** @type {unknown} */ error) => note.append(createErrorNotice(error));
  fetchJSON("search", new URLSearchParams({ start: end, end: latest_end }), signal).then(nameHosts, showError);
  return note;
}

/**
 * Lists the hosts that lack the most coverage first.
 * @param {Site} site
 * @param {SearchResult} result
 */
function createCoverageMap(site, result) {
  const inWindow = result.missing
    .map((range) => ({
      ...range,
      start: range.start > result.start ? range.start : result.start,
      end: range.end < result.end ? range.end : result.end,
    }))
    .filter((range) => range.start < range.end);
  const missingByHost = Map.groupBy(inWindow, (range) => range.host);
  const trafficByHost = new Map(result.hosts.map((traffic) => [traffic.host, traffic]));
  const hosts = site.captured_hosts
    .map((name) => {
      const missing = [name, allHosts].flatMap((host) => missingByHost.get(host) ?? []);
      const missingDuration = missing.reduce((sum, range) => sum + measureDuration(range.start, range.end), 0);
      return { name, missing, missingDuration, isCovered: missing.length === 0 };
    })
    .sort((a, b) => b.missingDuration - a.missingDuration);
  const rows = hosts.map(({ name, missing, missingDuration }) => {
    const traffic = trafficByHost.get(name);
    return [
      createElement("a", { href: buildLink("search", { host: name }), title: "Search this host's failures" }, name),
      createStrip(result, missing),
      missingDuration > 0 ? formatDuration(missingDuration) : "none",
      formatNumber(traffic?.message_count ?? 0),
      formatNumber(traffic?.hole_count ?? 0),
      traffic?.last_message ? createElement("code", {}, formatTime(traffic.last_message, getTimeZone())) : "none",
    ];
  });
  const table = createTable(["Host", "", "Missing", "Messages", "Sequence holes", "Last message"], rows);
  table.rows[0].cells[1].append(createTimeAxis(result));
  const legend = Object.entries({ covered: "captured", ...searchReasonLabels }).map(([reason, label]) =>
    createSpan("", createSpan(`marker reason-${reason}`), label),
  );
  const coveredCount = hosts.filter((host) => host.isCovered).length;
  const heading = createElement(
    "h1",
    {},
    `${formatNumber(coveredCount)} of ${formatCount(hosts.length, "captured host")} fully covered`,
    createSpan("muted", ` from ${formatTime(result.start, getTimeZone())} to ${formatTime(result.end, getTimeZone())}`),
  );
  const note = createBlock("muted", "The counts of messages and holes are of the seconds that the window overlaps.");
  return createBlock("card coverage", heading, createBlock("legend", ...legend), table, note);
}

/**
 * @param {SearchResult} result
 * @param {Missing[]} missing
 */
function createStrip(result, missing) {
  const timeZone = getTimeZone();
  const rectangles = missing.map((range) => {
    const title = `${describeReason(range)}, ${formatTime(range.start, timeZone)} to ${formatTime(range.end, timeZone)}`;
    return createShape(
      "rect",
      { class: `reason-${range.reason}`, ...locateRange(result, range), height: stripHeight },
      createShape("title", {}, title),
    );
  });
  const size = { width: "100%", height: stripHeight };
  return createShape(
    "svg",
    { class: "strip", ...size },
    createShape("rect", { class: "reason-covered", ...size }),
    ...rectangles,
  );
}
