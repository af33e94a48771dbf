// One row of the sequence diagram: a text summary that stays in view, and an arrow between two lanes.

/** @import { TraceNode } from "../types.js" */
/** @import { LaneLayout } from "./diagram-lanes.js" */
import { createBlock, createElement, createShape, createSpan, setPixels } from "./dom.js";
import { formatConfidence, formatCount, formatFields } from "./format.js";
import { formatEndpoints, formatType, isFailure, isUncertain, labelSymbols } from "./trace-tree.js";

export const rowHeight = 36;
const arrowY = 24;
const characterWidth = 6.4;
const maxTextLength = 72;
const indentWidth = 7;
const maxIndentDepth = 9;

/**
 * @typedef {object} Row
 * @property {TraceNode} node
 * @property {number} depth indentation level
 * @property {number} hiddenCount descendants under the children that are not shown
 * @property {boolean} isCause
 * @property {boolean} isCausal on the path to the cause, or to a failure that it caused
 */

/**
 * @param {Row} row
 * @param {LaneLayout} layout
 * @param {() => void} onExpand
 */
export function createRow(row, layout, onExpand) {
  const { node } = row;
  const classes = [
    "row",
    node.label,
    isFailure(node) && "failure",
    isUncertain(node) && "uncertain",
    row.isCausal && "causal",
  ];
  return createElement(
    "div",
    { class: classes.filter(Boolean).join(" "), role: "option", id: `node-${node.id}` },
    createSummary(row, onExpand),
    createArrow(node, layout),
  );
}

/**
 * @param {Row} row
 * @param {() => void} onExpand
 */
function createSummary({ node, depth, hiddenCount, isCause }, onExpand) {
  const symbol = createElement(
    "span",
    { class: "symbol", role: "img", "aria-label": node.label },
    labelSymbols[node.label],
  );
  const title = `Expand: ${formatCount(hiddenCount, "more step")} under this one`;
  return createBlock(
    "summary",
    createSpan("offset", (node.time / 1e6).toFixed(3)),
    setPixels(symbol, { "margin-left": Math.min(depth, maxIndentDepth) * indentWidth }),
    createBlock(
      "names",
      createBlock("type", formatType(node), ...createBadges(node, isCause)),
      createBlock("endpoints", formatEndpoints(node)),
    ),
    hiddenCount > 0 &&
      createElement("button", { class: "expand", tabindex: -1, title, click: onExpand }, `+${hiddenCount}`),
  );
}

/**
 * Returns a badge for each property of node that needs attention.
 * @param {TraceNode} node
 * @param {boolean} isCause
 */
export function createBadges(node, isCause) {
  const { step } = node;
  const causeBadge = isCause && createSpan("badge cause", "cause");
  if (!step) return [causeBadge];
  return [
    causeBadge,
    step.failure &&
      (!isCause || step.outcome !== undefined) &&
      createSpan("badge failure", `✕ ${step.outcome ?? "failure"}`),
    step.delivery &&
      createSpan("badge warning", step.delivery === "not_delivered" ? "not delivered" : "delivery unknown"),
    isUncertain(node) &&
      createSpan("badge warning", step.rule === "unmodeled" ? step.rule : `▲ ${formatConfidence(step.confidence)}`),
    node.gaps.length > 0 && createSpan("badge gap", "tap gap"),
  ];
}

/**
 * The line style encodes the label. The head encodes the kind: closed for a call, open for a reply,
 * half for an event, and a cross short of the receiver for a message that was not delivered.
 * @param {TraceNode} node
 * @param {LaneLayout} layout
 */
function createArrow(node, { centers, laneWidth, width }) {
  const startX = centers.get(node.from) ?? 0;
  const receiverX = centers.get(node.to) ?? 0;
  const direction = receiverX > startX ? 1 : -1;
  const head = node.step?.delivery === "not_delivered" ? "cross" : (node.step?.kind ?? "reply");
  const endX = head === "cross" ? receiverX - (direction * laneWidth) / 3 : receiverX;
  const line =
    node.from === node.to ? `M${startX},${arrowY - 12}h10a6,6 0 0 1 0,12h-10` : `M${startX},${arrowY}H${endX}`;
  const fullText = node.step ? `${node.step.type} ${formatFields(node.step)}` : "? missed by every tap";
  const text = fullText.length > maxTextLength ? `${fullText.slice(0, maxTextLength)}…` : fullText;
  const textWidth = text.length * characterWidth;
  const textX = node.from === node.to ? startX + 22 : direction > 0 ? startX + 7 : startX - 7;
  const endAnchored = direction < 0 && node.from !== node.to;
  const clampedX = endAnchored ? Math.max(textX, textWidth) : Math.max(2, Math.min(textX, width - textWidth));
  return createShape(
    "svg",
    { width, height: rowHeight, "aria-hidden": true },
    isUncertain(node) && createShape("path", { class: "halo", d: line }),
    createShape("path", { class: "line", d: line }),
    createShape("circle", { class: "origin", cx: startX, cy: node.from === node.to ? arrowY - 12 : arrowY, r: 3 }),
    createShape("path", {
      class: `head ${head}`,
      d: headPaths[head],
      transform: `translate(${endX},${arrowY}) scale(${direction},1)`,
    }),
    createShape("text", { x: clampedX, y: arrowY - 8, "text-anchor": endAnchored ? "end" : "start" }, text),
  );
}

/** @type {Record<string, string>} */
const headPaths = {
  call: "M-1,0l-8,-4v8z",
  timer: "M-1,0l-6,-3v6z",
  reply: "M-8,-4.5L-1,0l-7,4.5",
  event: "M-9,5L-1,0",
  cross: "M-4,-4l8,8m0,-8l-8,8",
};
