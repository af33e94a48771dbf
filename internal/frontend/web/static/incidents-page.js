// The first page: what is broken and since when, on a time axis and then in detail.

/** @import { Incident, IncidentList } from "../types.js" */
import { buildAPILink } from "./api.js";
import { createBlock, createElement, createShape, createSpan, createTable } from "./dom.js";
import { formatCount, formatDuration, formatNumber, formatTime, measureDuration } from "./format.js";
import { buildLink, getTimeZone, replaceWindow, windowParameters } from "./route.js";
import { createTimeAxis, locateRange } from "./time-axis.js";
import { createDownloadLink } from "./trace-page.js";
import { createWindowForm, fetchSite, getCaptureEnd, loadWindowPage } from "./window-form.js";

const stripHeight = 14;

/** @param {AbortSignal} signal */
export async function loadIncidentsPage(signal) {
  await fetchSite(signal);
  return loadWindowPage({ title: "Incidents", form: createWindowForm([]), path: "incidents", signal }, createResults);
}

/** @param {IncidentList} result */
function createResults(result) {
  const range = ` from ${formatTime(result.start, getTimeZone())} to ${formatTime(result.end, getTimeZone())}`;
  const heading = createElement("h1", {}, formatCount(result.incidents.length, "incident"), createSpan("muted", range));
  if (result.incidents.length === 0) {
    if (result.missing.some(({ reason }) => reason === "not_indexed")) return [];
    const failures = createElement("a", { href: buildLink("search", {}, windowParameters) }, "Failures");
    const text = result.missing.length > 0 ? "No fault shows in the available data. " : "No fault shows. ";
    return [createBlock("card", heading), createBlock("empty", text, failures, " lists ordinary refusals too.")];
  }
  const rows = result.incidents.flatMap((incident) => [
    [
      createElement("b", {}, formatTitle(incident)),
      formatNumber(incident.failed_requests),
      createStrip(result, incident, "fault"),
    ],
    ...(incident.spread ?? []).map((part) => [
      createSpan("muted", `↳ ${part.class}`),
      formatNumber(part.failed_requests),
      createStrip(result, part, "spread"),
    ]),
  ]);
  const table = createTable(["Fault, and the classes that waited for it", "Failed requests", ""], rows);
  table.rows[0].cells[2].append(createTimeAxis(result));
  return [
    createBlock("card incident-axis", heading, table),
    ...result.incidents.map((incident) => createDetails(result, incident)),
  ];
}

/** @param {Incident} incident */
function formatTitle({ host, hosts, kind }) {
  return `${host ?? hosts?.join(", ") ?? "Unlisted host"}: ${kind.replace("_", " ")}`;
}

/**
 * @param {IncidentList} result
 * @param {{ start: string, end: string | null }} part
 * @param {string} className
 */
function createStrip(result, { start, end }, className) {
  const captureEnd = getCaptureEnd();
  const openEnd = start < captureEnd && captureEnd < result.end ? captureEnd : result.end;
  const bar = createShape("rect", {
    class: className,
    ...locateRange(result, { start, end: end ?? openEnd }),
    height: stripHeight,
  });
  return createShape("svg", { class: "strip", width: "100%", height: stripHeight }, bar);
}

/**
 * @param {IncidentList} result
 * @param {Incident} incident
 */
function createDetails({ model_version, start: windowStart, end: windowEnd, incidents }, incident) {
  const { start, end, failed_requests, examples, waiting_components } = incident;
  const onset = formatTime(start, getTimeZone()) + (incident.may_start_earlier ? " or earlier" : "");
  const properties = {
    Since: `${onset}, ${end ? `for ${formatDuration(measureDuration(start, end))}` : "still open"}`,
    Components: incident.components.join(", "),
    Evidence: incident.evidence.join("; "),
    Confidence: `${Math.floor(1000 * incident.confidence) / 10}%`,
    Shared: incident.shared
      ?.map(
        ({ field, value, value_name, count }) =>
          `at least ${formatNumber(count)} of ${formatNumber(failed_requests)} have ${field}=${value_name ? `${value_name}(${value})` : value}`,
      )
      .join("; "),
    "May follow": incidents
      .filter(({ id }) => incident.may_follow?.includes(id))
      .map(formatTitle)
      .join("; "),
    Waiting:
      waiting_components && `${waiting_components.join(", ")} (a simultaneous fault of their own would look the same)`,
    Affects: incident.affected_hosts?.join(", "),
  };
  const terms = Object.entries(properties).flatMap(([name, value]) =>
    value ? [createElement("dt", {}, name), createElement("dd", {}, value)] : [],
  );
  const failureNotice = createBlock("download-failure");
  const actions = [
    ...examples.map((id, index) =>
      createElement(
        "a",
        { class: "button", href: buildLink("trace", { id, model_version, start: windowStart, end: windowEnd }, []) },
        `Trace ${index + 1}`,
      ),
    ),
    createElement(
      "a",
      { class: "button", href: buildLink("search", replaceWindow(start, end ?? windowEnd), []) },
      "Failures meanwhile",
    ),
    ...Object.entries({ html: "Report", bundle: "Evidence bundle" }).map(([format, label]) =>
      createDownloadLink(
        label,
        buildAPILink(
          `incidents/${incident.id}`,
          new URLSearchParams({ format, start: windowStart, end: windowEnd, timezone: getTimeZone() }),
        ),
        failureNotice,
      ),
    ),
  ];
  const heading = createElement(
    "h2",
    {},
    formatTitle(incident),
    createSpan("muted", ` ${formatCount(failed_requests, "failed request")}`),
  );
  return createBlock(
    "card incident",
    heading,
    createElement("dl", {}, ...terms),
    createBlock("actions", ...actions),
    failureNotice,
  );
}
