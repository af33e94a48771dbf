// The heading and the legend of a trace.

/** @import { TraceNode, TraceTree } from "../types.js" */
import { createBlock, createElement, createShape, createSpan } from "./dom.js";
import { formatConfidence, formatCount, formatDuration, formatFields, formatNumber, formatTime } from "./format.js";
import { formatEndpoints, formatType, labelSymbols, uncertainBelow } from "./trace-tree.js";

/** @type {Record<string, string>} */
const outcomeDescriptions = { timeout: "timed out", unanswered: "was never answered" };

/** @param {TraceNode} node */
function describeNode(node) {
  const { step } = node;
  const words = [formatType(node), step && formatFields(step), step?.outcome && outcomeDescriptions[step.outcome]];
  return words.filter(Boolean).join(" ");
}

/**
 * @param {TraceTree} tree
 * @param {string} timeZone
 */
export function createTraceSummary({ trace, nodes, cause, duration }, timeZone) {
  const subject = cause ?? nodes[0];
  const confidence = trace.cause?.confidence ?? trace.confidence;
  const observedCount = trace.steps.filter((step) => step.label === "observed").length;
  const hosts = new Set(trace.steps.flatMap((step) => [step.from_host, step.to_host]));
  const lossHosts = [...new Set(trace.possible_loss?.map((loss) => loss.host))];
  const facts = [
    `${formatType(nodes[0])} at ${formatTime(trace.steps[0].send_time, timeZone)} ${timeZone}`,
    formatDuration(duration),
    formatCount(hosts.size, "host"),
    `${formatNumber(observedCount)} observed and ${formatCount(trace.steps.length - observedCount, "inferred step")}`,
    `whole trace ${formatConfidence(trace.confidence)}`,
  ];
  return createBlock(
    cause ? "trace-summary has-cause" : "trace-summary",
    createElement(
      "h1",
      {},
      createSpan("prefix", cause ? "Cause" : "No failure"),
      describeNode(subject),
      createSpan("endpoints", formatEndpoints(subject)),
      createSpan(`badge ${subject.label}`, `${labelSymbols[subject.label]} ${subject.label}`),
      createSpan(confidence < uncertainBelow ? "badge warning" : "badge", `confidence ${formatConfidence(confidence)}`),
    ),
    createBlock(
      "muted",
      facts.join(" · "),
      lossHosts.length > 0 &&
        createElement(
          "span",
          { title: lossHosts.join(", ") },
          ` · possible tap loss on ${formatCount(lossHosts.length, "host")}`,
        ),
    ),
  );
}

export function createLegend() {
  const entries = Object.entries({
    observed: "● observed by a tap",
    inferred: "○ inferred from the model",
    gap: "? missed by every tap",
    "observed uncertain": `▲ confidence below ${formatConfidence(uncertainBelow)}`,
    "observed failure": "✕ failure",
  }).map(([className, text]) => {
    const halo = className.includes("uncertain") && createShape("path", { class: "halo", d: "M4,6h28" });
    const sample = createShape(
      "svg",
      { width: 36, height: 12 },
      halo,
      createShape("path", { class: "line", d: "M4,6h28" }),
    );
    return createSpan(className, sample, text);
  });
  return createBlock("legend", ...entries, createSpan("keys", "↑ ↓ select · → expand · ← collapse"));
}
