// The columns of the sequence diagram: one lane per component, grouped by host.

/** @import { Lane, TraceNode } from "../types.js" */
import { createBlock, createElement, createSpan, setPixels } from "./dom.js";

const maxLaneWidth = 190;
/** Narrower lanes have only the names of their hosts, and narrower hosts a vertical name. */
const minHeadingWidth = 64;
/** A narrower host is named only by its tooltip. */
const minVerticalWidth = 9;

/** Among narrow lanes, those on the path to the cause get this width, and at most this share of the diagram. */
const causalLaneWidth = 26;
const maxCausalShare = 0.4;

/**
 * @typedef {object} LaneLayout
 * @property {Map<string, Lane[]>} lanesByHost in order of first use
 * @property {Map<Lane, number>} centers in pixels
 * @property {Map<string, number>} hostWidths
 * @property {number} laneWidth on average
 * @property {boolean} showsComponents otherwise only the hosts have headings
 * @property {number} availableWidth
 */

/**
 * Returns the width of each host. The hosts of causalLanes are wider, so that the arrows within them remain visible.
 * @param {Map<string, Lane[]>} lanesByHost
 * @param {Set<Lane>} causalLanes
 * @param {number} availableWidth
 */
function divideWidth(lanesByHost, causalLanes, availableWidth) {
  const laneWidth = Math.min(causalLaneWidth, (maxCausalShare * availableWidth) / Math.max(1, causalLanes.size));
  const commonWidth = (availableWidth - laneWidth * causalLanes.size) / lanesByHost.size;
  const countCausal = (/** @type {Lane[]} */ lanes) => lanes.filter((lane) => causalLanes.has(lane)).length;
  return new Map([...lanesByHost].map(([host, lanes]) => [host, commonWidth + laneWidth * countCausal(lanes)]));
}

/** @param {{ node: TraceNode }[]} rows */
function listLanes(rows) {
  return new Set(rows.flatMap(({ node }) => [node.from, node.to]));
}

/**
 * Fits the lanes that rows use into availableWidth.
 * @param {{ node: TraceNode, isCausal: boolean }[]} rows
 * @param {number} availableWidth
 * @returns {LaneLayout}
 */
export function computeLayout(rows, availableWidth) {
  const lanesByHost = Map.groupBy(listLanes(rows), (lane) => lane.host);
  const lanes = [...lanesByHost.values()].flat();
  const laneWidth = Math.min(maxLaneWidth, availableWidth / Math.max(1, lanes.length));
  const showsComponents = laneWidth >= minHeadingWidth;
  const hostWidths = showsComponents
    ? new Map([...lanesByHost].map(([host, hostLanes]) => [host, hostLanes.length * laneWidth]))
    : divideWidth(lanesByHost, listLanes(rows.filter((row) => row.isCausal)), availableWidth);
  const centers = new Map();
  let left = 0;
  for (const [host, hostLanes] of lanesByHost) {
    const width = hostWidths.get(host) ?? 0;
    for (const [index, lane] of hostLanes.entries())
      centers.set(lane, left + ((index + 0.5) * width) / hostLanes.length);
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
    const name = width >= minVerticalWidth ? host || "other hosts" : "";
    const hostName = createElement("div", attributes, createSpan("", name));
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
