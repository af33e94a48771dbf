// The page of one trace, with its downloads.

/** @import { Answer, Page, Step } from "../types.js" */
import { buildAPILink, fetchJSON } from "./api.js";
import { createBlock, createElement, createSpan } from "./dom.js";
import { createMissingNotice } from "./missing.js";
import { buildLink, getRoute, getTimeZone, mergeParameters } from "./route.js";
import { TraceView } from "./trace-view.js";

const unfilteredRadius = "200ms";
const downloadLabels = { bundle: "Evidence bundle", html: "HTML report", pcapng: "pcapng", otlp: "OTLP", json: "JSON" };

/**
 * @param {AbortSignal} signal
 * @returns {Promise<Page>}
 */
export async function loadTracePage(signal) {
  const { parameters } = getRoute();
  const path = `traces/${encodeURIComponent(parameters.get("id") ?? "")}`;
  /** @type {Answer} */
  const answer = await fetchJSON(path, mergeParameters({ timezone: "" }, ["model_version"]), signal);
  const {
    model_version,
    traces: [trace],
  } = answer;
  const timeZone = getTimeZone();
  const notice = createMissingNotice(answer.missing, timeZone);
  if (!trace) return { title: "Trace", content: [notice, createBlock("empty", "No captured message has this id.")] };
  const downloads = Object.entries(downloadLabels).map(([format, label]) =>
    createElement(
      "a",
      { class: "button", download: "", href: buildAPILink(path, new URLSearchParams({ format, model_version })) },
      label,
    ),
  );
  const identity = createSpan(
    "muted identity",
    "Trace ",
    createElement("code", {}, trace.id),
    " · model ",
    createElement("code", {}, model_version),
  );
  const view = new TraceView(trace, {
    timeZone,
    parameters,
    buildTimelineLink,
    onStateChange: (state) => history.replaceState(null, "", buildLink("trace", state)),
  });
  const actions = createBlock("trace-actions", identity, createSpan("muted", "Download"), ...downloads);
  return { title: trace.steps[0].type, content: [notice, view.element, actions], pinnedParameters: { model_version } };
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
