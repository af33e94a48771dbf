// The failure search: filters, histogram, counts and one page of findings.

/** @import { Cause, CauseCount, Finding, SearchResult } from "../types.js" */
import { fetchJSON } from "./api.js";
import { createBlock, createElement, createSelect, createSpan, createTable } from "./dom.js";
import {
  addDuration,
  formatCount,
  formatDuration,
  formatFields,
  formatNumber,
  formatTime,
  measureDuration,
} from "./format.js";
import { createHistogram } from "./histogram.js";
import { buildLink, getRoute, getTimeZone, replaceWindow } from "./route.js";
import { labelSymbols } from "./trace-tree.js";
import { buildSearchParameters, createInput, createWindowForm, fetchSite, loadWindowPage } from "./window-form.js";

const maxFacetEntries = 12;
const maxListedCauses = 5;
const exampleWaitMilliseconds = 5000;
/** The default limit of a search. */
const pageLength = 50;

const kindLabels = {
  "": "All kinds",
  failure: "Failure messages",
  timeout: "Timeouts",
  unanswered: "Unanswered calls",
  reset: "Connection resets",
  stopped: "Stopped periodic messages",
};

/** @type {Record<string, string>} */
const durationLabels = {
  timeout: "reply after",
  unanswered: "no reply for at least",
  stopped: "period",
  slow: "reply after",
};

/** @param {AbortSignal} signal */
export async function loadSearchPage(signal) {
  const site = await fetchSite(signal);
  const kinds = getRoute().parameters.get("kind") ?? "";
  const form = createWindowForm([
    createElement(
      "label",
      {},
      "Kind",
      createSelect({ name: "kind" }, kinds in kindLabels ? kindLabels : { ...kindLabels, [kinds]: kinds }, kinds),
    ),
    createInput("type", "Message type", { suggestions: site.types }),
    createInput("component", "Component", { suggestions: site.components }),
    createInput("responsible", "Responsible", { suggestions: site.components }),
    createInput("cause", "Cause", { suggestions: site.types }),
    createInput("cause_component", "Cause in", { suggestions: site.components }),
    createInput("cause_outcome", "Cause outcome", { placeholder: "timeout" }),
    createInput("slower_than", "Slower than", { placeholder: "500ms" }),
    createInput("host", "Host", { suggestions: site.captured_hosts }),
    createInput("field", "Fields", { placeholder: "name=value" }),
  ]);
  return loadWindowPage({ title: "Failures", form, path: "search", signal }, createResults);
}

/** @param {Record<string, string>} changes */
function buildRefinedLink(changes) {
  return buildLink("search", { cursor: "", earlier_cursors: "", ...changes });
}

/** @param {SearchResult} result */
function createResults(result) {
  const timeZone = getTimeZone();
  const range = createSpan(
    "muted",
    ` from ${formatTime(result.start, timeZone)} to ${formatTime(result.end, timeZone)}`,
  );
  const histogram = createHistogram(result, ({ start, end }) =>
    location.assign(buildRefinedLink(replaceWindow(start, end))),
  );
  const overview = createBlock("card", createElement("h1", {}, formatCount(result.total, "finding"), range), histogram);
  if (result.total === 0) {
    const text =
      result.missing.length > 0
        ? "No finding in the data that is available so far."
        : "Nothing matches. Widen the window or remove a filter.";
    return [overview, createBlock("empty", text)];
  }
  const types = result.types.map(({ kind, type, count }) =>
    createFacetEntry(
      { kind, type: type || "unknown" },
      count,
      createKindMarker(kind),
      type || kind,
      type && kind !== "failure" && createSpan("muted", ` ${kind}`),
    ),
  );
  const components = result.components.map(({ component, count }) =>
    createFacetEntry({ responsible: component }, count, component),
  );
  const facets = Object.entries({ "By type": types, "By component": components }).map(([title, entries]) =>
    createBlock(
      "facet",
      createElement("h3", {}, title),
      ...entries.slice(0, maxFacetEntries),
      entries.length > maxFacetEntries &&
        createElement(
          "details",
          {},
          createElement("summary", { class: "muted" }, `${entries.length - maxFacetEntries} more`),
          ...entries.slice(maxFacetEntries),
        ),
    ),
  );
  const rows = result.findings.map((finding) => createFindingCells(result, finding));
  const table = createTable(["Captured", "Kind", "Message", "From → to", "Details"], rows);
  return [
    overview,
    createCauses(result),
    createBlock(
      "results",
      createBlock("card facets", ...facets),
      createBlock("card findings", table, createPager(result)),
    ),
  ];
}

/**
 * Returns the version of the model under which the findings at time were found.
 * @param {SearchResult} result
 * @param {string} time
 */
function findModelVersion({ models, model_version }, time) {
  return models?.find(({ end }) => time < end)?.version ?? model_version;
}

/** @param {Finding} finding */
function createCauseNote({ type, from, cause }) {
  const isOwnCause = cause?.type === type && (cause.outcome !== "failure" || cause.component === from);
  if (!cause || (isOwnCause && !cause.unresolved)) return false;
  const symbol = labelSymbols[cause.label] ?? labelSymbols.gap;
  return createBlock("muted", `${symbol} ${formatCause(cause)} of ${cause.component}`);
}

/** @param {Cause} cause */
function formatCause({ type, outcome, unresolved }) {
  const name = `${type || "unknown"}${outcome === "failure" ? "" : ` ${outcome}`}`;
  return unresolved ? `unresolved, at or before ${name}` : name;
}

/** @param {SearchResult} result */
function createCauses(result) {
  const { causes } = result;
  const createCells = (/** @type {CauseCount} */ entry) => [
    createElement("a", { href: buildRefinedLink(getCauseFilter(entry)) }, formatCount(entry.count, "finding")),
    formatCause(entry),
    entry.component,
    ...[entry.first, entry.last].map((time) => createElement("code", {}, formatTime(time, getTimeZone()))),
    createExampleLink(result, entry),
  ];
  const createCauseTable = (/** @type {CauseCount[]} */ entries) =>
    createTable(["By root cause", "Origin", "Component", "First", "Last", "Example"], entries.map(createCells));
  const unlistedCount = causes.reduce((rest, { count }) => rest - count, result.total);
  const remainder =
    unlistedCount > 0 && createBlock("muted", `${formatCount(unlistedCount, "finding")} with another cause, or none`);
  const further = causes.slice(maxListedCauses);
  const summary = createElement("summary", { class: "muted" }, `${further.length} more`);
  const more = further.length > 0 && createElement("details", {}, summary, createCauseTable(further));
  return (
    causes.length > 0 && createBlock("card causes", createCauseTable(causes.slice(0, maxListedCauses)), more, remainder)
  );
}

/** @param {Cause} cause */
function getCauseFilter({ type, component, outcome, unresolved }) {
  return { cause: type, cause_component: component, cause_outcome: unresolved ? "unresolved" : outcome };
}

/**
 * The link holds the window of result, to which the header of the trace leads back.
 * @param {SearchResult} result
 * @param {string} id
 * @param {string} time
 */
function buildTraceLink(result, id, time) {
  const { start, end } = result;
  return buildLink("trace", { id, model_version: findModelVersion(result, time), start, end }, []);
}

/**
 * A click opens a finding from the middle of the cause's time, since its first is the least typical.
 * @param {SearchResult} result
 * @param {CauseCount} entry
 */
function createExampleLink(result, entry) {
  const link = createElement("a", { href: buildTraceLink(result, entry.example, entry.first) }, "explain");
  link.addEventListener("click", async (event) => {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    const start = addDuration(entry.first, measureDuration(entry.first, entry.last) / 2);
    const window = replaceWindow(start, addDuration(entry.last, 1));
    const parameters = buildSearchParameters({ ...getCauseFilter(entry), ...window, cursor: "", limit: "1" });
    /** @type {Finding | undefined} */
    const typical = await fetchJSON("search", parameters, AbortSignal.timeout(exampleWaitMilliseconds)).then(
      ({ findings }) => findings[0],
      () => undefined,
    );
    location.assign(
      typical?.trace
        ? buildTraceLink(result, typical.trace, typical.time)
        : buildTraceLink(result, entry.example, entry.first),
    );
  });
  return link;
}

/** @param {string} kind */
function createKindMarker(kind) {
  return createSpan(`marker kind-${kind}`);
}

/**
 * @param {Record<string, string>} filter
 * @param {number} count
 * @param {import("./dom.js").Child[]} label
 */
function createFacetEntry(filter, count, ...label) {
  return createElement(
    "a",
    { href: buildRefinedLink(filter) },
    createSpan("", ...label),
    createSpan("muted", formatNumber(count)),
  );
}

/**
 * @param {SearchResult} result
 * @param {Finding} finding
 */
function createFindingCells(result, finding) {
  const { trace, time, kind, type, duration_ns } = finding;
  const href = trace && buildTraceLink(result, trace, time);
  const duration = duration_ns ? `${durationLabels[kind]} ${formatDuration(duration_ns)} ` : "";
  return [
    createElement("code", { title: `by the tap of ${finding.host}` }, formatTime(time, getTimeZone())),
    createSpan("", createKindMarker(kind), kind),
    href ? createElement("a", { href, title: "Explain" }, type) : type,
    `${finding.from} → ${finding.to}`,
    createSpan(
      "wrap",
      finding.connection_error,
      duration,
      createElement("code", {}, formatFields(finding)),
      createCauseNote(finding),
    ),
  ];
}

/**
 * A cursor leads only forward, so the link keeps those of the earlier pages.
 * @param {SearchResult} result
 */
function createPager({ start, end, findings, total, next_cursor }) {
  const { parameters } = getRoute();
  const cursors = [...(parameters.get("earlier_cursors")?.split(".") ?? []), ...parameters.getAll("cursor")];
  /** @type {(label: string, pageCursors: string[]) => HTMLElement} */
  const createPageLink = (label, pageCursors) => {
    const position = { cursor: pageCursors.at(-1) ?? "", earlier_cursors: pageCursors.slice(0, -1).join(".") };
    const href = buildRefinedLink({ ...replaceWindow(start, end), ...position });
    return createElement("a", { class: "button", href }, label);
  };
  const offset = cursors.length * Number(parameters.get("limit") ?? pageLength);
  const range = `${formatNumber(offset + 1)} to ${formatNumber(offset + findings.length)}`;
  return createBlock(
    "pager",
    createSpan("muted", `${range} of ${formatNumber(total)}`),
    cursors.length > 1 && createPageLink("First", []),
    cursors.length > 0 && createPageLink("Previous", cursors.slice(0, -1)),
    next_cursor && createPageLink("Next", [...cursors, next_cursor]),
  );
}
