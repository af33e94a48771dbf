// The page of one trace, with its downloads.

/** @import { Answer, Page, Step, TraceViewOptions } from "../types.js" */
import { buildAPILink, fetchFile, fetchJSON } from "./api.js";
import { createBlock, createElement, createErrorNotice, createSpan, setChildren } from "./dom.js";
import { createMissingNotice } from "./missing.js";
import { buildLink, getRoute, getTimeZone, mergeParameters } from "./route.js";
import { TraceView } from "./trace-view.js";

const unfilteredRadius = "200ms";
const downloadLabels = { bundle: "Evidence bundle", html: "HTML report", pcapng: "pcapng", otlp: "OTLP", json: "JSON" };

/**
 * Shows the calls that lead to the failure first, and then the whole trace. The selection in a link refers to the latter.
 * @param {AbortSignal} signal
 * @returns {Promise<Page>}
 */
export async function loadTracePage(signal) {
  const { parameters } = getRoute();
  const path = `traces/${encodeURIComponent(parameters.get("id") ?? "")}`;
  /** @type {Answer} */
  const answer = await fetchJSON(
    path,
    mergeParameters({ timezone: "", cause_only: "true" }, ["model_version"]),
    signal,
  );
  const modelParameters = new URLSearchParams({ model_version: answer.model_version });
  const rules = await fetchJSON("rules", modelParameters, signal);
  const page = buildTracePage(answer, rules, path, signal);
  if (!answer.traces[0]?.steps.some((step) => step.unexpanded)) return page;
  const loadSuccessor = async () => {
    try {
      return buildTracePage(await fetchJSON(path, modelParameters, signal), rules, path, signal);
    } catch (error) {
      const message = `Only the cause is shown. ${error instanceof Error ? error.message : error}`;
      return { ...page, content: [createErrorNotice(message), ...page.content] };
    }
  };
  return { ...page, loadSuccessor };
}

/**
 * @param {Answer} answer
 * @param {TraceViewOptions["rules"]} rules
 * @param {string} path of the trace in the API
 * @param {AbortSignal} signal
 * @returns {Page}
 */
function buildTracePage(answer, rules, path, signal) {
  const { parameters } = getRoute();
  const {
    model_version,
    traces: [trace],
  } = answer;
  const timeZone = getTimeZone();
  const notice = createMissingNotice(answer.missing, timeZone);
  if (!trace) {
    const reason = notice
      ? "The captures of this trace are missing or have expired."
      : "No captured message has this id.";
    return { title: "Trace", content: [notice, createBlock("empty", reason)] };
  }
  const isWhole = !trace.steps.some((step) => step.unexpanded);
  const failureNotice = createBlock("download-failure");
  const downloads = Object.entries(downloadLabels).map(([format, label]) =>
    createDownloadLink(
      label,
      buildAPILink(path, new URLSearchParams({ format, model_version, timezone: timeZone })),
      failureNotice,
    ),
  );
  const menu = createBlock(
    "card menu",
    ...downloads,
    createSpan("muted", "Trace ", createElement("code", {}, parameters.get("id") ?? trace.id)),
    createSpan("muted", "Model ", createElement("code", {}, model_version)),
  );
  const actions = createElement("details", { class: "downloads" }, createElement("summary", {}, "Download"), menu);
  addEventListener("keydown", (event) => (actions.open &&= event.key !== "Escape"), { signal });
  const view = new TraceView(trace, {
    timeZone,
    parameters: isWhole ? parameters : mergeParameters({ steps: "", step: "", rows: "", top: "" }),
    isPartial: answer.missing.length > 0,
    failureID: answer.selected?.[0].steps[0],
    rules,
    actions,
    buildTimelineLink,
    buildTraceLink: (id) => buildLink("trace", { id, model_version, scope: "all", at: id.slice(0, 16) }, []),
    onStateChange: (state) => {
      if (isWhole && !signal.aborted) history.replaceState(history.state, "", buildLink("trace", state));
    },
  });
  const content = [notice, failureNotice, view.element];
  return { title: trace.steps[0].type, content, pinnedParameters: { model_version } };
}

/**
 * Returns a link that saves a file only once all of it has arrived, and otherwise shows the error in failureNotice.
 * @param {string} label
 * @param {string} href
 * @param {HTMLElement} failureNotice
 */
export function createDownloadLink(label, href, failureNotice) {
  const link = createElement("a", { class: "button", download: "", href }, label);
  link.addEventListener("click", async (event) => {
    event.preventDefault();
    if (link.ariaBusy === "true") return;
    setChildren(failureNotice, []);
    link.ariaBusy = "true";
    try {
      const { name, content } = await fetchFile(href);
      const url = URL.createObjectURL(content);
      createElement("a", { href: url, download: name }).click();
      URL.revokeObjectURL(url);
    } catch (error) {
      setChildren(failureNotice, [createErrorNotice(error, () => link.click())]);
    }
    link.ariaBusy = "false";
  });
  return link;
}

/**
 * The component is the one that handles the request: the receiver of a call, the sender of a reply.
 * @param {Step} step
 * @param {string} [field]
 */
function buildTimelineLink(step, field) {
  const component = step.kind === "reply" ? step.from : step.to;
  const filter = { field: field ? `${field}=${step.fields?.[field]}` : "", radius: field ? "" : unfilteredRadius };
  return buildLink("timeline", { component, around: step.send_time, ...filter }, []);
}
