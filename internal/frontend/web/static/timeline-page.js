// A component's timeline for a field value: the requests that share the value, in time order.

/** @import { Step, Timeline } from "../types.js" */
import { createTypeBadges } from "./diagram-row.js";
import { createBlock, createElement, createSpan, createTable } from "./dom.js";
import { formatConfidence, formatCount, formatFields, formatHexTime, formatTime } from "./format.js";
import { buildLink, getRoute, getTimeZone } from "./route.js";
import { isEstimated, labelSymbols } from "./trace-tree.js";
import { createInput, createWindowForm, fetchSite, loadWindowPage } from "./window-form.js";

/** @param {AbortSignal} signal */
export async function loadTimelinePage(signal) {
  const site = await fetchSite(signal);
  const filters = [
    createInput("component", "Component", { suggestions: site.components, required: true }),
    createInput("field", "Fields", { placeholder: "name=value" }),
    createInput("type", "Message type on its host", { suggestions: site.types }),
  ];
  const form = createWindowForm(filters, "2s");
  if (!getRoute().parameters.has("component")) {
    const hint = "Name a component and a field value to list the requests that carried the value through it.";
    return { title: "Timeline", content: [form, createBlock("empty", hint)] };
  }
  return loadWindowPage({ title: "Timeline", form, path: "timeline", signal }, createTimeline);
}

/** @param {Timeline} timeline */
function createTimeline({ requests, model_version, start, end, possible_moves }) {
  const cards = requests.map(({ trace, steps }) => {
    const captured = steps.find((step) => step.evidence)?.evidence?.[0].capture_time;
    const href = buildLink(
      "trace",
      { id: trace, model_version, scope: "all", at: captured ? formatHexTime(captured) : "" },
      [],
    );
    const failure = steps.findLast((step) => step.failure);
    const summary = createElement(
      "summary",
      {},
      createSendTime(steps[0]),
      createLabelBadge(steps[0]),
      createElement("a", { href, title: "Explain" }, steps[0].type),
      createSpan("", `${steps[0].from} → ${steps[0].to}`),
      createElement("code", {}, formatFields(steps[0])),
      createSpan("muted", formatCount(steps.length, "step")),
      (steps[0].send_time < start || steps[0].send_time >= end) &&
        createSpan("badge outside", "starts outside the window"),
      failure &&
        createSpan(
          "badge failure",
          `✕ ${labelSymbols[failure.label]} ${failure.type} ${failure.outcome ?? formatFields(failure)}`,
        ),
    );
    const details = createElement("details", { class: "request" }, summary);
    const appendSteps = () =>
      details.append(createTable(["Sent", "Label", "Message", "From → to", "Fields"], steps.map(createStepCells)));
    details.addEventListener("toggle", appendSteps, { once: true });
    return details;
  });
  const range = createSpan("muted", ` from ${formatTime(start, getTimeZone())} to ${formatTime(end, getTimeZone())}`);
  const caveat =
    "Related, not causal: these requests passed through the same component, and no message links one to another.";
  const moveCaveat =
    "Requests on a host that the deployment does not list for it may be absent; a shorter window shows them.";
  return [
    createBlock("notice", caveat, possible_moves && ` ${moveCaveat}`),
    createBlock("card", createElement("h1", {}, formatCount(requests.length, "related request"), range), ...cards),
  ];
}

/** @param {Step} step */
function createLabelBadge(step) {
  const confidence = step.label === "inferred" ? ` ${formatConfidence(step.confidence)}` : "";
  return createSpan(`badge ${step.label}`, `${labelSymbols[step.label]} ${step.label}${confidence}`);
}

/**
 * An estimate has only milliseconds.
 * @param {Step} step
 */
function createSendTime(step) {
  const isEstimate = isEstimated(step, "send");
  const text = `${isEstimate ? "~" : " "}${formatTime(step.send_time, getTimeZone(), isEstimate ? 3 : 6)}`;
  return createElement("code", { class: "time", title: isEstimate && "Estimated" }, text.padEnd(27));
}

/** @param {Step} step */
function createStepCells(step) {
  return [
    createSendTime(step),
    createLabelBadge(step),
    createSpan(
      "",
      step.type,
      " ",
      step.failure && createSpan("badge failure", `✕ ${step.outcome ?? "failure"}`),
      ...createTypeBadges(step),
    ),
    `${step.from} → ${step.to}`,
    createElement("code", { class: "wrap" }, formatFields(step)),
  ];
}
