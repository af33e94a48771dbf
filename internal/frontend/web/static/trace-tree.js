// The tree of one trace, and the predicates that the views share.

/** @import { Lane, Trace, TraceNode, TraceTree } from "../types.js" */
import { measureDuration } from "./format.js";

/** The confidence under which a step, a cause or a trace is marked as uncertain. */
export const uncertainBelow = 0.99;

/** @type {Record<string, string>} */
export const labelSymbols = { observed: "●", inferred: "○", gap: "?" };

/**
 * @param {Trace} trace
 * @returns {TraceTree}
 */
export function buildTree(trace) {
  const nodesByID = createNodes(trace);
  /** @type {TraceNode[]} */
  const stack = [];
  for (const node of nodesByID.values()) {
    node.parent = nodesByID.get((node.step ?? node.gaps[0]).parent ?? "");
    (node.parent?.children ?? stack).push(node);
  }
  const nodes = [];
  for (let node = stack.pop(); node; node = stack.pop()) {
    nodes.push(node);
    for (const child of node.children.sort((a, b) => a.time - b.time).toReversed()) {
      child.depth = node.depth + 1;
      stack.push(child);
    }
    // A lost message has only a range. Keep it between its parent and its children.
    if (!node.step)
      node.time = Math.max(node.parent?.time ?? 0, Math.min(node.time, node.children[0]?.time ?? Infinity));
  }
  for (const node of nodes.toReversed()) {
    if (node.parent) node.parent.descendantCount += node.descendantCount + 1;
  }
  const start = trace.steps[0].send_time;
  const duration = trace.steps.reduce(
    (end, step) => Math.max(end, measureDuration(start, step.receive_time ?? step.send_time)),
    0,
  );
  return { trace, nodes, nodesByID, cause: nodesByID.get(trace.cause?.step ?? ""), duration };
}

/**
 * Returns the unlinked nodes of trace by id.
 * @param {Trace} trace
 */
function createNodes(trace) {
  /** @type {Map<string, Lane[]>} */
  const lanesByComponent = new Map();
  /** @type {(component: string, host?: string) => Lane} */
  const findLane = (component, host) => {
    const lanes = lanesByComponent.get(component) ?? [];
    const lane = lanes.find((other) => host === undefined || other.host === host) ?? {
      component: component || "?",
      host: host ?? "",
    };
    if (!lanes.includes(lane)) lanesByComponent.set(component, [...lanes, lane]);
    return lane;
  };
  /** @type {Map<string, TraceNode>} */
  const nodes = new Map();
  const addNode = (/** @type {Omit<TraceNode, "children" | "depth" | "descendantCount">} */ node) =>
    nodes.set(node.id, { ...node, children: [], depth: 0, descendantCount: 0 });
  const start = trace.steps[0].send_time;
  for (const step of trace.steps) {
    const [from, to] = [findLane(step.from, step.from_host), findLane(step.to, step.to_host)];
    addNode({ id: step.id, label: step.label, step, gaps: [], from, to, time: measureDuration(start, step.send_time) });
  }
  const offsets = new Map(trace.clocks.map((clock) => [clock.host, clock.offset_ns]));
  for (const gap of trace.gaps) {
    const time = measureDuration(start, gap.start) + (offsets.get(gap.host) ?? 0);
    if (gap.step !== null) nodes.get(gap.step)?.gaps.push(gap);
    else addNode({ id: gap.id, label: "gap", gaps: [gap], from: findLane(gap.from), to: findLane(gap.to), time });
  }
  return nodes;
}

/**
 * Returns the nodes from the root to node.
 * @param {TraceNode | undefined} node
 */
export function listPath(node) {
  const path = [];
  for (; node; node = node.parent) path.push(node);
  return path.reverse();
}

/**
 * Returns searchedNode, its cause, the trace's cause, the failures that they caused, and the paths to all these.
 * @param {TraceTree} tree
 * @param {TraceNode | undefined} searchedNode
 */
export function findCausalNodes({ cause, nodes, nodesByID }, searchedNode) {
  const causes = [cause, nodesByID.get(searchedNode?.step?.cause ?? "")].filter((node) => node !== undefined);
  const effects = nodes.filter((node) => causes.some(({ id }) => id === node.step?.cause));
  return new Set([searchedNode, ...causes, ...effects].flatMap(listPath));
}

/** @param {TraceNode} node */
export function isUncertain({ step }) {
  return step !== undefined && (step.confidence < uncertainBelow || step.rule === "unmodeled");
}

/** @param {TraceNode} node */
export function isFailure({ step }) {
  return step?.failure === true || step?.delivery === "not_delivered";
}

/** @param {TraceNode} node */
export function formatType(node) {
  return node.step?.type ?? "lost message";
}

/** @param {TraceNode} node */
export function formatEndpoints({ from, to }) {
  return from === to ? from.component : `${from.component} → ${to.component}`;
}
