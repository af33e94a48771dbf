// One row of the diagram: a text summary, and an arrow between two lanes or a bar on the time axis.

/** @import { Step, TraceNode } from "../types.js" */
/** @import { LaneLayout } from "./diagram-lanes.js" */
import { createBlock, createElement, createShape, createSpan, setPixels } from "./dom.js";
import { formatConfidence, formatCount, formatDuration, formatFields } from "./format.js";
import {
  findEndOfWait,
  findUnsent,
  formatEndpoints,
  formatType,
  hasCaptureGap,
  isEstimated,
  isFailure,
  isUncertain,
  labelSymbols,
  uncertainBelow,
} from "./trace-tree.js";

/** @type {Record<string, number>} in pixels, by zoom */
export const rowHeights = { small: 14, "": 20, large: 30 };
const characterWidth = 6;
const maxTextLength = 72;
const indentWidth = 7;
const maxIndentDepth = 9;

/**
 * @typedef {object} Row
 * @property {TraceNode} node
 * @property {number} depth indentation level
 * @property {number} collapsedCount descendants that are not shown
 * @property {string} causeMarker see getCauseMarker
 * @property {boolean} isCausal on the path to the cause, or to a failure that it caused
 */

/**
 * @typedef {object} Geometry
 * @property {number} rowHeight
 * @property {number} waterfallDuration the nanoseconds that the time axis spans, or 0 for a sequence diagram
 */

/**
 * @param {Row} row
 * @param {LaneLayout} layout
 * @param {Geometry} geometry
 * @param {() => void} onExpand
 */
export function createRow(row, layout, geometry, onExpand) {
  const { node } = row;
  const classes = [
    "row",
    node.label,
    (isFailure(node) || node.step?.delivery === "not_delivered") && "failure",
    isUncertain(node) && "uncertain",
    row.isCausal && "causal",
  ];
  const { availableWidth } = layout;
  const shapes = geometry.waterfallDuration
    ? createBar(node, availableWidth, geometry)
    : createArrow(node, layout, geometry.rowHeight);
  return createElement(
    "div",
    { class: classes.filter(Boolean).join(" "), role: "option", id: `node-${node.id}` },
    createSummary(row, onExpand),
    createShape("svg", { width: availableWidth, height: geometry.rowHeight, "aria-hidden": true }, ...shapes),
  );
}

/**
 * @param {Row} row
 * @param {() => void} onExpand
 */
function createSummary({ node, depth, collapsedCount, causeMarker }, onExpand) {
  const symbolAttributes = { class: "symbol", role: "img", "aria-label": node.label };
  const symbol = createElement("span", symbolAttributes, labelSymbols[node.label]);
  const title = `Expand: ${formatCount(collapsedCount, "more step")} under this one`;
  return createBlock(
    "summary",
    createSpan("offset", `${isEstimated(node.step, "send") ? "~" : ""}${(node.time / 1e6).toFixed(3)}`),
    setPixels(symbol, { "margin-left": Math.min(depth, maxIndentDepth) * indentWidth }),
    createElement(
      "div",
      { class: "names", title: `${formatType(node)} ${formatEndpoints(node)}` },
      createSpan("type", formatType(node)),
      ...createBadges(node, causeMarker),
      createSpan("endpoints", formatEndpoints(node)),
    ),
    collapsedCount > 0 &&
      createElement("button", { class: "expand", tabindex: -1, title, click: onExpand }, `+${collapsedCount}`),
  );
}

/**
 * Returns the badges of a message whose type the packets do not name.
 * @param {Step} step
 */
export function createTypeBadges({ type_confidence: confidence = 1, opaque }) {
  return [
    confidence < uncertainBelow && createSpan("badge warning", `type inferred, ${formatConfidence(confidence)}`),
    opaque && createSpan("badge", "opaque"),
  ];
}

/**
 * Returns a badge for each property of node that needs attention.
 * @param {TraceNode} node
 * @param {string} causeMarker see getCauseMarker
 */
export function createBadges(node, causeMarker) {
  const { step } = node;
  const causeBadge = causeMarker && createSpan("badge cause", causeMarker);
  if (!step) return [causeBadge, findUnsent(node) && createSpan("badge failure", "✕ not sent")];
  return [
    causeBadge,
    step.failure &&
      (!causeMarker || step.outcome !== undefined) &&
      createSpan("badge failure", `✕ ${step.outcome?.replaceAll("_", " ") ?? "failure"}`),
    ...createTypeBadges(step),
    step.outcome_candidates && createSpan("badge warning", "outcome uncertain"),
    step.recovered && createSpan("badge", "recovered"),
    step.unexpanded && createSpan("badge", "unexpanded"),
    step.delivery &&
      createSpan("badge warning", step.delivery === "not_delivered" ? "not delivered" : "delivery unknown"),
    isUncertain(node) &&
      createSpan("badge warning", step.rule === "unmodeled" ? step.rule : `▲ ${formatConfidence(step.confidence)}`),
    hasCaptureGap(node) && createSpan("badge gap", "tap gap"),
  ];
}

/**
 * Returns text that starts at x, or else ends at endX, or else at the right edge.
 * @param {string} fullText
 * @param {{ x: number, endX: number, y: number, width: number }} position
 */
function createLabel(fullText, { x, endX, y, width }) {
  const text = fullText.length > maxTextLength ? `${fullText.slice(0, maxTextLength)}…` : fullText;
  const textWidth = text.length * characterWidth;
  return createShape(
    "text",
    { x: x + textWidth <= width ? x : endX > textWidth ? endX - textWidth : Math.max(2, width - textWidth), y },
    text,
  );
}

/**
 * The line style encodes the label. The head encodes the kind: closed for a call, open for a reply,
 * half for an event, and a cross short of the receiver for a message that was not delivered.
 * @param {TraceNode} node
 * @param {LaneLayout} layout
 * @param {number} rowHeight
 */
function createArrow(node, { centers, laneWidth, availableWidth }, rowHeight) {
  const startX = centers.get(node.from) ?? 0;
  const receiverX = centers.get(node.to) ?? 0;
  const direction = receiverX > startX ? 1 : -1;
  const head = node.step?.delivery === "not_delivered" ? "cross" : (node.step?.kind ?? "reply");
  const endX = head === "cross" ? receiverX - (direction * laneWidth) / 3 : receiverX;
  const isLoop = node.from === node.to;
  const [left, right] = [Math.min(startX, endX), isLoop ? startX + 14 : Math.max(startX, endX)];
  const text = node.step ? formatFields(node.step) : findUnsent(node) ? "not sent" : "missed by every tap";
  const isAbove = text !== "" && rowHeight >= rowHeights[""] && right - left > text.length * characterWidth + 20;
  const y = isAbove || isLoop ? rowHeight / 2 + 5 : rowHeight / 2;
  const line = isLoop ? `M${startX},${y - 10}h8a5,5 0 0 1 0,10h-8` : `M${startX},${y}H${endX}`;
  const position = isAbove ? { x: left + 12, y: y - 4 } : { x: right + 8, y: rowHeight / 2 + 4 };
  return [
    isUncertain(node) && createShape("path", { class: "halo", d: line }),
    createShape("path", { class: "line", d: line }),
    createShape("circle", { class: "origin", cx: startX, cy: isLoop ? y - 10 : y, r: 2.5 }),
    createShape("path", {
      class: `head ${head}`,
      d: headPaths[head],
      transform: `translate(${endX},${y}) scale(${direction},1)`,
    }),
    createLabel(text, { ...position, endX: left - 8, width: availableWidth }),
  ];
}

/**
 * A bar runs from the send of a call to the receipt of its reply or the end of its wait, and for any other message to
 * its own receipt. A cross marks when the caller of a failed call stopped waiting.
 * @param {TraceNode} node
 * @param {number} width
 * @param {Geometry} geometry
 */
function createBar(node, width, { rowHeight, waterfallDuration }) {
  const reply = node.children.find((child) => child.step?.kind === "reply");
  const failureTime = findEndOfWait(node);
  const endOfWait = reply ? undefined : failureTime;
  const end = endOfWait ?? (reply ?? node).receiveTime;
  const [left, right, mark] = [node.time, end, failureTime ?? 0].map(
    (time) => 4 + Math.min(time / waterfallDuration, 1) * (width - 10),
  );
  const estimate =
    endOfWait || isEstimated(node.step, "send") || isEstimated((reply ?? node).step, "receive") ? "~" : "";
  const latency =
    reply?.step?.delivery === "not_delivered" ? "reply not delivered" : estimate + formatDuration(end - node.time);
  const text = [(reply || endOfWait) && latency, node.step && formatFields(node.step)];
  const size = { width: Math.max(2, right - left), height: rowHeight / 2 };
  return [
    createShape("rect", { class: "line span", x: left, y: rowHeight / 4, ...size }),
    createLabel(text.filter(Boolean).join("  "), { x: right + 8, endX: left - 6, y: rowHeight / 2 + 4, width }),
    failureTime !== undefined &&
      createShape("path", {
        class: "head cross",
        d: headPaths.cross,
        transform: `translate(${mark},${rowHeight / 2})`,
      }),
  ];
}

/** @type {Record<string, string>} */
const headPaths = {
  call: "M-1,0l-7,-3.5v7z",
  timer: "M-1,0l-6,-3v6z",
  reply: "M-7,-4L-1,0l-6,4",
  event: "M-8,4.5L-1,0",
  cross: "M-4,-4l8,8m0,-8l-8,8",
};
