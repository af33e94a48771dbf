// The columns of the sequence diagram: one lane per component, grouped by host.

/** @import { Lane, TraceNode } from "../types.js" */
import { createBlock, createElement, createSpan, setPixels } from "./dom.js";

const minLaneWidth = 18;
const maxLaneWidth = 190;
/** Lanes narrower than this have vertical headings. */
const minHorizontalWidth = 84;

/**
 * @typedef {object} LaneLayout
 * @property {Map<string, Lane[]>} lanesByHost in order of first use
 * @property {Map<Lane, number>} centers in pixels
 * @property {number} laneWidth
 * @property {number} width
 */

/**
 * Fits the lanes that nodes use into availableWidth, down to minLaneWidth each.
 * @param {TraceNode[]} nodes
 * @param {number} availableWidth
 * @returns {LaneLayout}
 */
export function computeLayout(nodes, availableWidth) {
  const lanesByHost = Map.groupBy(new Set(nodes.flatMap((node) => [node.from, node.to])), (lane) => lane.host);
  const lanes = [...lanesByHost.values()].flat();
  const laneWidth = Math.max(
    minLaneWidth,
    Math.min(maxLaneWidth, Math.floor(availableWidth / Math.max(1, lanes.length))),
  );
  const centers = new Map(lanes.map((lane, index) => [lane, (index + 0.5) * laneWidth]));
  return { lanesByHost, centers, laneWidth, width: lanes.length * laneWidth };
}

/**
 * @param {LaneLayout} layout
 * @param {TraceNode | undefined} selected the node whose two lanes are highlighted
 */
export function createLaneHeadings({ lanesByHost, laneWidth }, selected) {
  const createHeading = (/** @type {Lane} */ lane) => {
    const className = lane === selected?.from || lane === selected?.to ? "component-name active" : "component-name";
    return createElement("div", { class: className, title: lane.component }, createSpan("", lane.component));
  };
  const groups = [...lanesByHost].map(([host, lanes]) => {
    const hostName = createElement("div", { class: "host-name", title: host }, createSpan("", host || "other hosts"));
    const group = createBlock("host", hostName, createBlock("components", ...lanes.map(createHeading)));
    return setPixels(group, { width: lanes.length * laneWidth });
  });
  return createBlock(laneWidth < minHorizontalWidth ? "lane-headings vertical" : "lane-headings", ...groups);
}

/**
 * Returns one background band per host. The style sheet draws a lifeline every laneWidth pixels.
 * @param {LaneLayout} layout
 */
export function createHostBands({ lanesByHost, laneWidth }) {
  return [...lanesByHost.values()].map((lanes) =>
    setPixels(createBlock("host"), { width: lanes.length * laneWidth, "--lane-width": laneWidth }),
  );
}
