// The columns of the sequence diagram: one lane per component, grouped by host.

/** @import { Lane, TraceNode } from "../types.js" */
import { createBlock, createElement, createSpan, setPixels } from "./dom.js";

const maxLaneWidth = 190;
/** Narrower lanes have only the names of their hosts, and narrower hosts a vertical name. */
const minHeadingWidth = 64;

/**
 * @typedef {object} LaneLayout
 * @property {Map<string, Lane[]>} lanesByHost in order of first use
 * @property {Map<Lane, number>} centers in pixels
 * @property {Map<string, number>} hostWidths
 * @property {number} laneWidth on average
 * @property {boolean} showsComponents otherwise all hosts are equally wide, and only they have headings
 * @property {number} availableWidth
 */

/**
 * Fits the lanes that nodes use into availableWidth.
 * @param {TraceNode[]} nodes
 * @param {number} availableWidth
 * @returns {LaneLayout}
 */
export function computeLayout(nodes, availableWidth) {
  const lanesByHost = Map.groupBy(new Set(nodes.flatMap((node) => [node.from, node.to])), (lane) => lane.host);
  const lanes = [...lanesByHost.values()].flat();
  const laneWidth = Math.min(maxLaneWidth, availableWidth / Math.max(1, lanes.length));
  const showsComponents = laneWidth >= minHeadingWidth;
  const [centers, hostWidths] = [new Map(), new Map()];
  let left = 0;
  for (const [host, hostLanes] of lanesByHost) {
    const width = showsComponents ? hostLanes.length * laneWidth : availableWidth / lanesByHost.size;
    for (const [index, lane] of hostLanes.entries())
      centers.set(lane, left + ((index + 0.5) * width) / hostLanes.length);
    hostWidths.set(host, width);
    left += width;
  }
  return { lanesByHost, hostWidths, centers, laneWidth, showsComponents, availableWidth };
}

/**
 * @param {LaneLayout} layout
 * @param {TraceNode | undefined} selected the node whose two lanes are highlighted
 */
export function createLaneHeadings({ lanesByHost, hostWidths, showsComponents }, selected) {
  const isActive = (/** @type {Lane} */ lane) => lane === selected?.from || lane === selected?.to;
  const createHeading = (/** @type {Lane} */ lane) => {
    const className = isActive(lane) ? "component-name active" : "component-name";
    return createElement("div", { class: className, title: lane.component }, createSpan("", lane.component));
  };
  const groups = [...lanesByHost].map(([host, lanes]) => {
    const width = hostWidths.get(host) ?? 0;
    const classes = [
      "host-name",
      width < minHeadingWidth && "vertical",
      !showsComponents && lanes.some(isActive) && "active",
    ];
    const title = `${host}: ${lanes.map((lane) => lane.component).join(", ")}`;
    const attributes = { class: classes.filter(Boolean).join(" "), title };
    const hostName = createElement("div", attributes, createSpan("", host || "other hosts"));
    const components = showsComponents && createBlock("components", ...lanes.map(createHeading));
    return setPixels(createBlock("host", hostName, components), { width });
  });
  return createBlock("lane-headings", ...groups);
}

/**
 * Returns one background band per host. The style sheet draws a lifeline every laneWidth pixels.
 * @param {LaneLayout} layout
 */
export function createHostBands({ hostWidths, laneWidth, showsComponents }) {
  return [...hostWidths.values()].map((width) =>
    setPixels(createBlock("host"), { width, "--lane-width": showsComponents ? laneWidth : 0 }),
  );
}
