// The tree of one trace, and the predicates that the views share.

/** @import { Lane, Step, Trace, TraceNode, TraceTree } from "../types.js" */
import { measureDuration } from "./format.js";

/** The confidence under which a step, a cause or a trace is marked as uncertain. */
export const uncertainBelow = 0.99;

/** @type {Record<string, string>} */
export const labelSymbols = { observed: "●", inferred: "○", gap: "?" };

/**
 * @param {Trace} trace
 * @param {string} [failureID] the step that was asked about; by default, the failure nearest to the root
 * @returns {TraceTree}
 */
export function buildTree(trace, failureID = trace.cause?.effect) {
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
    // A lost message has only a range, which may start before its parent.
    for (const child of node.children.filter((other) => !other.step))
      child.time = child.receiveTime = Math.max(child.time, node.time);
    for (const child of node.children.sort((a, b) => a.time - b.time).toReversed()) {
      child.depth = node.depth + 1;
      stack.push(child);
    }
  }
  // Times count from the earliest node up to the last step, as in the text of explain.
  const start = nodes.reduce((earliest, node) => Math.min(earliest, node.time), 0);
  for (const node of nodes) [node.time, node.receiveTime] = [node.time - start, node.receiveTime - start];
  const duration = nodes.reduce((end, node) => (node.step ? Math.max(end, node.receiveTime) : end), 0);
  const failure = nodesByID.get(failureID ?? "");
  return { trace, nodes, nodesByID, failure, cause: nodesByID.get(failure?.step?.cause ?? ""), duration };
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
  const addNode = (/** @type {Omit<TraceNode, "children" | "depth">} */ node) =>
    nodes.set(node.id, { ...node, children: [], depth: 0 });
  const start = trace.steps[0].send_time;
  for (const step of trace.steps) {
    const [from, to] = [findLane(step.from, step.from_host), findLane(step.to, step.to_host)];
    const time = measureDuration(start, step.send_time);
    const receiveTime = measureDuration(start, step.receive_time ?? step.send_time);
    addNode({ id: step.id, label: step.label, step, gaps: [], from, to, time, receiveTime });
  }
  const offsets = new Map(trace.clocks.map((clock) => [clock.host, clock.offset_ns]));
  for (const gap of trace.gaps) {
    const time = measureDuration(start, gap.start) + (offsets.get(gap.host) ?? 0);
    if (gap.step !== null) nodes.get(gap.step)?.gaps.push(gap);
    else
      addNode({
        id: gap.id,
        label: "gap",
        gaps: [gap],
        from: findLane(gap.from),
        to: findLane(gap.to, gap.to_host),
        time,
        receiveTime: time,
      });
  }
  return nodes;
}

/**
 * Returns the origin of failure if that is in the trace of a shared call. It then replaces the failure's own cause.
 * @param {TraceTree} tree
 * @param {Step | undefined} failure
 */
export function findSharedOrigin({ nodesByID }, failure) {
  const [first] = failure?.cause_candidates ?? [];
  const links = nodesByID.get(failure?.cause ?? "")?.step?.links ?? [];
  return links.some((link) => link.relation === "shared_call" && link.target?.trace === first?.trace)
    ? first
    : undefined;
}

/**
 * Returns the text that marks the end of the chain of causes in this trace, or "" for any other node.
 * @param {TraceTree} tree
 * @param {TraceNode} node
 */
export function getCauseMarker(tree, node) {
  if (node !== tree.cause || tree.failure?.step?.recovered) return "";
  return findSharedOrigin(tree, tree.failure?.step) ? "from the shared call" : "cause";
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
 * Returns the failure that was asked about, its cause, the cause's other effects and link targets, and their paths.
 * @param {TraceTree} tree
 */
export function findCausalNodes({ failure, cause, nodes, nodesByID }) {
  const effects = nodes.filter((node) => cause && node.step?.cause === cause.id);
  const targets = cause?.step?.links?.map((link) => nodesByID.get(link.target?.step ?? "")) ?? [];
  return new Set([failure, cause, ...effects, ...targets].flatMap(listPath));
}

/**
 * Reports whether no tap measured a time of step. Both times of a lost message are estimates.
 * @param {Step | undefined} step
 * @param {"send" | "receive"} time
 */
export function isEstimated(step, time) {
  return !step || step.estimated_time === time || step.estimated_time === "both";
}

/**
 * A message that the network lost, or that was not sent, is a finding about the application, and no gap in the captures.
 * @param {TraceNode} node
 */
export function hasCaptureGap({ gaps }) {
  return gaps.some((gap) => !["network_loss", "not_sent"].includes(gap.reason));
}

/**
 * Returns the gap of a node that stands for a message which never left its host.
 * @param {TraceNode | undefined} node
 */
export function findUnsent(node) {
  return node?.gaps.find((gap) => gap.reason === "not_sent");
}

/**
 * Returns step without what inference has concluded, as in explain --observed-only.
 * @param {Step} step
 * @returns {Step}
 */
export function removeInference(step) {
  const { outcome, abort, type } = step;
  const isInferred = outcome === "timeout" || (outcome === "aborted" && !abort) || (type === "unknown" && !outcome);
  const causeNames = ["cause", "cause_confidence", "cause_candidates", "links", "blocked", "recovered"];
  const names = [...causeNames, "alternatives", ...(isInferred ? ["failure", "outcome", "outcome_candidates"] : [])];
  return { ...step, ...Object.fromEntries(names.map((name) => [name, undefined])), after: [], confidence: 1 };
}

/**
 * Returns when the caller of a failed call stopped waiting, if the trace shows that.
 * @param {TraceNode} node
 */
export function findEndOfWait(node) {
  const { id, step, time, parent } = node;
  if (step?.abort) return time + measureDuration(step.send_time, step.abort.time);
  if (!step?.outcome && !findUnsent(node)) return undefined;
  const later = parent?.children.filter((other) => other.time > time) ?? [];
  return later.find((other) => other.step?.after.includes(id) || other.step?.kind === "reply")?.time;
}

/** @param {TraceNode} node */
export function isUncertain({ step }) {
  return step !== undefined && (step.confidence < uncertainBelow || step.rule === "unmodeled");
}

/** @param {TraceNode} node */
export function isFailure({ step }) {
  return step?.failure === true;
}

/** @param {TraceNode} node */
export function formatType(node) {
  return node.step?.type ?? findUnsent(node)?.type ?? "lost message";
}

/** @param {TraceNode} node */
export function formatEndpoints({ from, to }) {
  return from === to ? from.component : `${from.component} → ${to.component}`;
}
