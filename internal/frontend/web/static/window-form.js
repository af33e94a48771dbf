// The form that the pages of a window share: a time window and filters.

/** @import { Missing, Page, Site } from "../types.js" */
import { fetchJSON } from "./api.js";
import { createBlock, createElement, createErrorNotice, createSelect, setChildren } from "./dom.js";
import { formatOffset, formatTime } from "./format.js";
import { createMissingNotice } from "./missing.js";
import { buildLink, getRoute, getTimeZone, mergeParameters, replaceWindow } from "./route.js";

/** @type {Record<string, string>} the labels of the form, by the flag that the server's messages name */
const flagLabels = { start: "From", end: "To", around: "Time", radius: "±", since: "Duration", field: "Fields" };

/** How long a search waits for the index: briefly for a first page, and longer for each update of it. */
const [firstWait, laterWait] = ["600ms", "2s"];
const refreshDelayMilliseconds = 300;

/** @type {Site} the latest response, which keeps the form usable while the server is down */
let knownSite = { model_version: "", captured_hosts: [], components: [], types: [] };

/**
 * Returns a labelled input that holds the current value of the parameter name.
 * @param {string} name
 * @param {string} label
 * @param {{ placeholder?: string, required?: boolean, suggestions?: string[] }} options
 */
export function createInput(name, label, { suggestions, ...attributes } = {}) {
  const value = formatInputValue(getRoute().parameters.get(name) ?? "");
  const list = suggestions && `${name}-suggestions`;
  return createElement(
    "label",
    {},
    label,
    createElement("input", { name, value, list, autocomplete: "off", spellcheck: "false", ...attributes }),
    suggestions &&
      createElement("datalist", { id: list }, ...suggestions.map((text) => createElement("option", { value: text }))),
  );
}

/**
 * Rewrites a time of the API in the displayed zone, and returns any other value unchanged.
 * @param {string} value
 */
function formatInputValue(value) {
  if (!/^[\d-]{10}T[\d:]{8}\.\d{9}Z$/.test(value)) return value;
  const timeZone = getTimeZone();
  return `${formatTime(value, timeZone, 9).replace(/\.?0+$/, "")} ${formatOffset(value, timeZone)}`;
}

/**
 * @param {HTMLElement[]} filters
 * @param {string} defaultRadius
 */
export function createWindowForm(filters, defaultRadius = "5m") {
  const { page, parameters } = getRoute();
  /** @type {Record<string, HTMLElement[]>} */
  const inputsByMode = {
    latest: [],
    since: [createInput("since", "Duration", { placeholder: "15m", required: true })],
    around: [
      createInput("around", "Time", { placeholder: "03:12", required: true }),
      createInput("radius", "±", { placeholder: defaultRadius }),
    ],
    start: [
      createInput("start", "From", { placeholder: "2027-01-08 03:00", required: true }),
      createInput("end", "To", { placeholder: "04:00", required: true }),
    ],
  };
  const modeLabels = { latest: "Latest captures", since: "Last…", around: "Around…", start: "Between…" };
  const mode = createSelect(
    { id: "window-mode" },
    modeLabels,
    Object.keys(modeLabels).find((name) => parameters.has(name)) ?? "latest",
  );
  const inputs = createBlock("window-inputs", ...inputsByMode[mode.value]);
  mode.addEventListener("change", () => setChildren(inputs, inputsByMode[mode.value]));
  const submit = createElement("button", { class: "primary" }, "Search");
  const form = createElement(
    "form",
    { class: "card query" },
    createElement("label", {}, "When", mode),
    inputs,
    ...filters,
    submit,
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const link = buildLink(
      page,
      Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value).trim()])),
      [],
    );
    if (link === location.hash) dispatchEvent(new HashChangeEvent("hashchange"));
    else location.assign(link);
  });
  return form;
}

/**
 * A failure is left to the request that follows, which shows it under the form.
 * @param {AbortSignal} signal
 * @returns {Promise<Site>}
 */
export async function fetchSite(signal) {
  knownSite = await fetchJSON("site", new URLSearchParams(), signal).catch(() => knownSite);
  return knownSite;
}

/** @param {Site} site */
export function setKnownSite(site) {
  knownSite = site;
}

/** Returns the time of the last capture, or "" if it is unknown. */
export function getCaptureEnd() {
  return knownSite.latest_end ?? "";
}

/**
 * Returns the current parameters as the API takes them.
 * @param {Record<string, string>} changes as in mergeParameters
 */
export function buildSearchParameters(changes) {
  const parameters = mergeParameters({ timezone: getTimeZone(), field: "", earlier_cursors: "", ...changes });
  for (const field of getRoute()
    .parameters.get("field")
    ?.replaceAll(/\s*=\s*/g, "=")
    .split(/[\s,]+(?=[\w.-]+=)/) ?? [])
    parameters.append("field", field);
  return parameters;
}

/**
 * Sends the current parameters to path, and shows the result or the error under form.
 * @param {{ title: string, form: HTMLElement, path: string, signal: AbortSignal }} request
 * @param {(result: any) => Page["content"]} createContent
 * @returns {Promise<Page>}
 */
export async function loadWindowPage({ title, form, path, signal }, createContent) {
  const parameters = buildSearchParameters({});
  const results = createBlock("window-results");
  const saveExpanded = () => {
    const isOpen = [...results.querySelectorAll("details")].map((details) => details.open);
    if (!signal.aborted) history.replaceState({ ...history.state, isOpen }, "");
  };
  results.addEventListener("toggle", saveExpanded, { capture: true });
  const indexingNotice = createBlock("notice", "The index is being built. This page updates itself.");
  const showResult = async (/** @type {string} */ wait) => {
    if (path !== "timeline") parameters.set("wait", wait);
    const result = await fetchJSON(path, parameters, signal);
    const isIndexing = result.missing.some((/** @type {Missing} */ range) => range.reason === "not_indexed");
    const { earliest_start = "", latest_end = "" } = knownSite;
    const reachesBeyond = result.start < earliest_start || result.end > latest_end;
    setChildren(results, [
      isIndexing && indexingNotice,
      createMissingNotice(result.missing, getTimeZone(), reachesBeyond ? knownSite : undefined),
      ...createContent(result),
    ]);
    for (const [index, details] of results.querySelectorAll("details").entries())
      details.open = history.state?.isOpen?.[index] ?? false;
    if (isIndexing) setTimeout(() => showResult(laterWait).catch(showError), refreshDelayMilliseconds);
    return result;
  };
  const showError = (/** @type {unknown} */ error) =>
    signal.aborted || indexingNotice.replaceWith(createErrorNotice(error));
  try {
    const { start, end } = await showResult(firstWait);
    return { title, content: [form, results], pinnedParameters: replaceWindow(start, end) };
  } catch (error) {
    const message = (error instanceof Error ? error.message : String(error)).replace(
      /--(start|end|around|radius|since|field)\b/g,
      (_flag, name) => `“${flagLabels[name]}”`,
    );
    return { title, content: [form, createErrorNotice(message)] };
  }
}
