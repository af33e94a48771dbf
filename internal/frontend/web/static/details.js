// The panel that describes the selected step or gap.

/** @import { Evidence, Gap, Step, TraceNode, TraceTree, TraceViewOptions } from "../types.js" */
/** @import { Child } from "./dom.js" */
/** @import { References } from "./trace-summary.js" */
import { createBadges } from "./diagram-row.js";
import { createBlock, createCopyButton, createElement, createSpan } from "./dom.js";
import { formatConfidence, formatDuration, formatFields, formatTime, formatValue, measureDuration } from "./format.js";
import { createRuleText, describeRuleStep } from "./rules.js";
import {
  findSharedOrigin,
  findUnsent,
  formatType,
  getCauseMarker,
  hasCaptureGap,
  isEstimated,
  isUncertain,
  labelSymbols,
} from "./trace-tree.js";

/** @type {Record<string, string>} */
const labelDescriptions = {
  observed: "A tap captured this message.",
  inferred: "No tap can see this step, since it stays inside one host. It and its times come from the model.",
  not_sent: "The model implies this message, and it never left its host.",
  gap: "This message crossed the wire, and every tap missed it. Its content is unknown.",
};

/**
 * @param {TraceTree} tree
 * @param {TraceNode} node
 * @param {TraceViewOptions} options
 * @param {References} references
 * @returns {Child[]}
 */
export function createDetails(tree, node, options, references) {
  const { step, label, from, to } = node;
  const createNodeLink = (/** @type {string | undefined} */ id) => {
    const target = tree.nodesByID.get(id ?? "");
    return target && references.createLink({ step: id }, `${formatType(target)} (${id})`);
  };
  const unsent = findUnsent(node);
  const after = step?.after.filter((id) => id !== step.parent) ?? [];
  const parentConfidence = step && createSpan("muted", ` ${formatConfidence(step.confidence)} likely`);
  const timelineLink = step && options.buildTimelineLink?.(step);
  return [
    createElement("h2", {}, formatType(node), createSpan("muted", ` ${step?.kind ?? ""} ${node.id}`)),
    createBlock(
      "badges",
      createSpan(`badge ${label}`, `${labelSymbols[label]} ${label}`),
      ...createBadges(node, getCauseMarker(tree, node)),
    ),
    createElement("p", { class: "muted" }, labelDescriptions[unsent ? "not_sent" : label]),
    createList({
      From: createSpan("", from.component, from.host && createSpan("muted", ` on ${from.host}`)),
      To: createSpan("", to.component, to.host && createSpan("muted", ` on ${to.host}`)),
      Parent: node.parent && createSpan("", createNodeLink(node.parent.id), isUncertain(node) && parentConfidence),
      Confidence: (unsent || label === "inferred") && formatConfidence((unsent ?? step)?.confidence ?? 0),
      Type: describeTypeSource(step),
      Rule: unsent?.rule,
      After: after.length > 0 && createBlock("scroll after", ...after.map(createNodeLink)),
      Timeline:
        timelineLink && createElement("a", { href: timelineLink, class: "related" }, "other requests at this time"),
    }),
    createSection(
      "Cause",
      createCause(tree, node === tree.cause ? tree.failure?.step : step, createNodeLink, references),
    ),
    createSection("Outcome", references.createOutcomeNotes(node)),
    createSection("What else may have happened", createAlternatives(node, options, references)),
    ...(step ? createStepSections(tree, step, options) : []),
    createSection(
      "Capture gap",
      hasCaptureGap(node) ? node.gaps.map((gap) => createGapList(gap, options.timeZone)) : [],
    ),
  ];
}

/** @param {Step | undefined} step */
function describeTypeSource(step) {
  if (step?.opaque) return "Opaque: only its direction, size and time are known.";
  return step?.type_confidence ? `No packet names it; ${formatConfidence(step.type_confidence)} likely.` : undefined;
}

/**
 * @param {TraceTree} tree
 * @param {Step | undefined} failure
 * @param {(id: string) => Child} createNodeLink
 * @param {References} references
 */
function createCause(tree, failure, createNodeLink, references) {
  if (!failure?.cause) return [];
  const candidates = failure.cause_candidates ?? [];
  const shared = findSharedOrigin(tree, failure);
  return [
    createList({
      Failure: failure.cause !== failure.id && createNodeLink(failure.id),
      Origin: shared
        ? references.createLink(shared, `${shared.type} (in another trace)`)
        : createNodeLink(failure.cause),
      "Cause confidence": formatConfidence(shared?.probability ?? failure.cause_confidence ?? 0),
    }),
    candidates.length > 0 && createElement("p", { class: "muted" }, "Possible origins, by any path:"),
    ...candidates.map((candidate) => references.createCandidate(candidate)),
    ...(failure.links ?? []).map((link) => references.createReason(link)),
  ];
}

/**
 * Returns the alternatives of node. If it is uncertain without any, it says why.
 * @param {TraceNode} node
 * @param {TraceViewOptions} options
 * @param {References} references
 * @returns {Child[]}
 */
function createAlternatives(node, { rules }, references) {
  const { step } = node;
  const alternatives = (step?.alternatives ?? []).map((other) => {
    /** @type {Child[]} */
    let description = ["This run took another path: ", describeRuleStep(rules, other.rule) ?? "without this step"];
    if (other.type) {
      const request = `${other.type} ${formatFields(other)}`.trim();
      description = ["It belongs to another request: ", references.createLink(other, `${request} from ${other.from}`)];
    } else if (other.rule === "unmodeled") {
      description = ["No rule explains it"];
    } else if (other.rule.includes("/timer:") && !step?.rule.startsWith(other.rule.replace(/\/\d+$/, ""))) {
      description = ["It belongs to a timer"];
    }
    const rule = other.rule !== "unmodeled" && createSpan("muted", ` (${other.rule})`);
    return createList({ [formatConfidence(other.confidence)]: createSpan("", ...description, rule) });
  });
  if (alternatives.length > 0 || !isUncertain(node)) return alternatives;
  /** @type {Child[]} */
  let reason = ["No single alternative is likely. The search was limited, or a capture range nearby is missing."];
  const source = node.parent?.step?.alternatives && node.parent;
  if (step?.rule === "unmodeled") {
    reason = ["No rule explains this message, so it may belong to another request of its sender."];
  } else if (source) {
    const link = references.createLink({ step: source.id }, `${formatType(source)} (${source.id})`);
    reason = ["It shares the uncertainty of ", link, ", which lists the alternatives."];
  }
  return [createElement("p", {}, ...reason)];
}

/**
 * @param {TraceTree} tree
 * @param {Step} step
 * @param {TraceViewOptions} options
 */
function createStepSections(tree, step, { timeZone, rules, buildTimelineLink }) {
  const fields = Object.keys(step.fields ?? {}).map((field) => {
    const link =
      buildTimelineLink && createElement("a", { href: buildTimelineLink(step, field), class: "related" }, "related");
    return createList({ [field]: createSpan("", createElement("code", {}, formatValue(step, field)), " ", link) });
  });
  const transit = step.receive_time && formatDuration(measureDuration(step.send_time, step.receive_time));
  const markEstimate = (/** @type {Child} */ value, /** @type {boolean} */ isEstimate) =>
    value && createSpan("", value, isEstimate && createSpan("muted", " estimated"));
  const times = createList({
    Sent: markEstimate(createTime(step.send_time, timeZone), isEstimated(step, "send")),
    Received: markEstimate(step.receive_time && createTime(step.receive_time, timeZone), isEstimated(step, "receive")),
    Transit: markEstimate(transit, step.estimated_time !== undefined),
    Aborted: step.abort && createTime(step.abort.time, timeZone),
  });
  const { wire, evidence = [], abort } = step;
  const identity =
    wire &&
    createList({
      Source: `${wire.source} (${wire.transport})`,
      Destination: wire.destination,
      Sequence: String(wire.sequence),
    });
  return [
    createSection("Fields", fields),
    createSection("Rule", [createElement("code", {}, step.rule), createRuleText(rules, step.rule)]),
    createSection("Corrected times", [times]),
    createSection("Evidence", identity ? [identity, ...createTaps(tree, evidence, timeZone)] : []),
    createSection("Packet that ended the call", createTaps(tree, abort?.evidence ?? [], timeZone)),
  ];
}

/**
 * @param {TraceTree} tree
 * @param {Evidence[]} evidence
 * @param {string} timeZone
 */
function createTaps(tree, evidence, timeZone) {
  return evidence.map(({ host, direction, capture_time, filter }) => {
    const clock = tree.trace.clocks.find((entry) => entry.host === host);
    const list = createList({
      Tap: `${host} (${direction})`,
      "Raw time": createTime(capture_time, timeZone),
      Correction: clock && `${formatDuration(clock.offset_ns)} ± ${formatDuration(clock.uncertainty_ns)}`,
      Wireshark: filter && createCopyButton("Copy filter", () => filter),
    });
    return createBlock("tap", list, filter && createElement("code", { class: "filter" }, filter));
  });
}

/**
 * @param {Gap} gap
 * @param {string} timeZone
 */
function createGapList(gap, timeZone) {
  return createList({
    "Missed by": gap.host,
    Reason: gap.reason,
    From: createTime(gap.start, timeZone),
    To: createTime(gap.end, timeZone),
  });
}

/**
 * @param {string} time
 * @param {string} timeZone
 */
function createTime(time, timeZone) {
  return createElement("code", { title: time }, formatTime(time, timeZone, 9).slice(11));
}

/**
 * @param {string} title
 * @param {Child[]} children the section is absent if there are none
 */
function createSection(title, children) {
  return children.length > 0 && createElement("section", {}, createElement("h3", {}, title), ...children);
}

/** @param {Record<string, Child>} definitions an empty definition is skipped */
function createList(definitions) {
  const items = Object.entries(definitions).flatMap(([term, definition]) =>
    definition ? [createElement("dt", {}, term), createElement("dd", {}, definition)] : [],
  );
  return createElement("dl", {}, ...items);
}
