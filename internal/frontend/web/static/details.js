// The panel that describes the selected step or gap.

/** @import { Gap, Step, TraceNode, TraceTree, TraceViewOptions } from "../types.js" */
/** @import { Child } from "./dom.js" */
import { createBadges } from "./diagram-row.js";
import { createBlock, createCopyButton, createElement, createSpan } from "./dom.js";
import { formatConfidence, formatDuration, formatTime, formatValue, measureDuration } from "./format.js";
import { formatType, labelSymbols } from "./trace-tree.js";

/** @type {Record<string, string>} */
const labelDescriptions = {
  observed: "A tap captured this message.",
  inferred: "No tap can see this step, since it stays inside one host. It and its times come from the model.",
  gap: "This message crossed the wire, and every tap missed it. Its content is unknown.",
};

/**
 * @param {TraceTree} tree
 * @param {TraceNode} node
 * @param {TraceViewOptions} options
 * @param {(node: TraceNode) => void} onSelect
 * @returns {Child[]}
 */
export function createDetails(tree, node, options, onSelect) {
  const { step, label, from, to } = node;
  const createNodeLink = (/** @type {string | undefined} */ id) => {
    const target = tree.nodesByID.get(id ?? "");
    return (
      target &&
      createElement("button", { class: "link", click: () => onSelect(target) }, `${formatType(target)} (${id})`)
    );
  };
  const after = step?.after.filter((id) => id !== step.parent) ?? [];
  return [
    createElement("h2", {}, formatType(node), createSpan("muted", ` ${step?.kind ?? ""} ${node.id}`)),
    createBlock(
      "badges",
      createSpan(`badge ${label}`, `${labelSymbols[label]} ${label}`),
      ...createBadges(node, node === tree.cause),
    ),
    createElement("p", { class: "muted" }, labelDescriptions[label]),
    createList({
      From: createSpan("", from.component, from.host && createSpan("muted", ` on ${from.host}`)),
      To: createSpan("", to.component, to.host && createSpan("muted", ` on ${to.host}`)),
      Rule: step && createElement("code", {}, step.rule),
      Confidence: step && formatConfidence(step.confidence),
      Parent: createNodeLink(node.parent?.id),
      After: after.length > 0 && createBlock("scroll", ...after.map(createNodeLink)),
      Timeline:
        step &&
        options.buildTimelineLink &&
        createElement("a", { href: options.buildTimelineLink(step), class: "related" }, "other requests at this time"),
      "Caused by": step?.cause !== node.id && createNodeLink(step?.cause),
    }),
    ...(step ? createStepSections(tree, step, options) : []),
    createSection(
      "Capture gap",
      node.gaps.map((gap) => createGapList(gap, options.timeZone)),
    ),
  ];
}

/**
 * @param {TraceTree} tree
 * @param {Step} step
 * @param {TraceViewOptions} options
 */
function createStepSections(tree, step, { timeZone, buildTimelineLink }) {
  const fields = Object.keys(step.fields ?? {}).map((field) => {
    const link =
      buildTimelineLink && createElement("a", { href: buildTimelineLink(step, field), class: "related" }, "related");
    return createList({ [field]: createSpan("", createElement("code", {}, formatValue(step, field)), " ", link) });
  });
  const alternatives = (step.alternatives ?? []).map((other) => {
    const trigger =
      other.type &&
      `triggered by ${other.type} from ${other.from ?? "?"}${other.wire ? `, sequence ${other.wire.sequence}` : ""}`;
    return createList({
      [formatConfidence(other.confidence)]: createSpan("", createElement("code", {}, other.rule), " ", trigger),
    });
  });
  const times = createList({
    Sent: createTime(step.send_time, timeZone),
    Received: step.receive_time && createTime(step.receive_time, timeZone),
    Transit: step.receive_time && formatDuration(measureDuration(step.send_time, step.receive_time)),
  });
  return [
    createSection("Fields", fields),
    createSection("Alternatives", alternatives),
    createSection("Corrected times", [times]),
    createSection("Evidence", createEvidence(tree, step, timeZone)),
  ];
}

/**
 * @param {TraceTree} tree
 * @param {Step} step
 * @param {string} timeZone
 */
function createEvidence(tree, { wire, evidence = [] }, timeZone) {
  if (!wire) return [];
  const taps = evidence.map(({ host, direction, capture_time, filter }) => {
    const clock = tree.trace.clocks.find((entry) => entry.host === host);
    const list = createList({
      Tap: `${host} (${direction})`,
      "Raw time": createTime(capture_time, timeZone),
      Correction: clock && `${formatDuration(clock.offset_ns)} ± ${formatDuration(clock.uncertainty_ns)}`,
      Wireshark: filter && createCopyButton("Copy filter", () => filter),
    });
    return createBlock("tap", list, filter && createElement("code", { class: "filter" }, filter));
  });
  return [
    createList({
      Source: `${wire.source} (${wire.transport})`,
      Destination: wire.destination,
      Sequence: String(wire.sequence),
    }),
    ...taps,
  ];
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
