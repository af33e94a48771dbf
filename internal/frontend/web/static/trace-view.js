// The interactive view of one trace, shared by the web interface and the HTML report.

/** @import { Trace, TraceNode, TraceViewOptions, ViewState } from "../types.js" */
import { createDetails } from "./details.js";
import { rowHeights } from "./diagram-row.js";
import { Diagram } from "./diagram.js";
import { createBlock, createElement, setChildren } from "./dom.js";
import { formatHexTime } from "./format.js";
import { createLegend } from "./legend.js";
import { Toolbar } from "./toolbar.js";
import { createTraceSummary, References } from "./trace-summary.js";
import { buildTree, findCausalNodes, findUnsent, getCauseMarker, listPath, removeInference } from "./trace-tree.js";

export class TraceView {
  #tree;
  #options;
  #causalNodes;
  /** @type {ViewState} */
  #state;
  /** @type {Set<TraceNode>} closed under taking parents */
  #visibleNodes = new Set();
  #references;
  #toolbar;
  #summary = createBlock("");
  /** The steps by id, and the failure and its cause, whether or not they are shown. */
  #conclusions;
  #details = createElement("aside", { class: "details", "aria-label": "Step details" });
  #diagram = new Diagram({
    onSelect: (node) => this.#selectNode(node),
    onExpand: (node) => this.#showNodes([...this.#visibleNodes, ...this.#listChildren(node).flatMap(listPath)]),
    onCollapse: (node) =>
      this.#showNodes([...this.#visibleNodes].filter((other) => !listPath(other.parent).includes(node))),
    onScroll: (rowIndex) => {
      this.#state.top = String(rowIndex);
      this.#options.onStateChange?.(this.#state);
    },
  });

  /**
   * @param {Trace} trace
   * @param {TraceViewOptions} options
   */
  constructor(trace, options) {
    const parameters = new URLSearchParams(options.parameters);
    const tree = buildTree(trace, options.failureID);
    // The ids of steps are positions, which change if the trace gains coverage.
    const steps = hashSteps(trace);
    const hasChanged =
      (parameters.get("steps") ?? steps) !== steps ||
      (parameters.has("step") && !tree.nodesByID.has(parameters.get("step") ?? ""));
    if (hasChanged) for (const name of ["step", "rows", "top"]) parameters.delete(name);
    const getChoice = (/** @type {string} */ name, /** @type {string[]} */ values) =>
      values.find((value) => value === parameters.get(name)) ?? "";
    const linked = tree.nodes.find(({ step }) =>
      step?.evidence?.some(({ capture_time }) => formatHexTime(capture_time) === parameters.get("at")),
    );
    this.#tree = tree;
    this.#options = options;
    this.#causalNodes = findCausalNodes(tree);
    this.#state = {
      step: (tree.nodesByID.get(parameters.get("step") ?? "") ?? linked ?? tree.cause ?? tree.failure ?? tree.nodes[0])
        .id,
      steps,
      scope: tree.failure ? getChoice("scope", ["all"]) : "all",
      layout: getChoice("layout", ["waterfall"]),
      order: getChoice("order", ["time"]),
      zoom: getChoice("zoom", Object.keys(rowHeights)),
      observed: parameters.has("observed") ? "only" : "",
      details: getChoice("details", ["hidden"]),
      rows: "",
      top: "",
    };
    this.#references = new References(options, (id) => {
      this.#selectNode(tree.nodesByID.get(id) ?? tree.nodes[0]);
      this.#diagram.element.focus();
    });
    this.#toolbar = new Toolbar(tree, this.#state, {
      onChange: (changes) => this.#applyChanges(changes),
      onJump: (predicate, isBackward) => this.#selectNext(predicate, isBackward),
    });
    const panes = createBlock(
      "panes",
      createBlock("diagram-pane", this.#diagram.element, createLegend()),
      this.#details,
    );
    this.#conclusions = { ...tree, stepsByID: new Map(trace.steps.map((step) => [step.id, step])) };
    const notice =
      hasChanged &&
      createBlock(
        "notice warning changed",
        "The trace has other steps than when this link was made, so its selection is not restored.",
      );
    this.element = createBlock("trace-view", notice, this.#summary, this.#toolbar.element, panes);
    this.#diagram.restoreScroll(parameters.get("top"));
    this.#showNodes(decodeNodes(tree.nodes, parameters.get("rows")) ?? this.#listScope());
  }

  /** @param {Partial<ViewState>} changes */
  #applyChanges(changes) {
    const { cause, failure, nodesByID } = this.#tree;
    Object.assign(this.#state, changes);
    const selected = nodesByID.get(this.#state.step);
    if (changes.scope === "" && failure && selected && !this.#causalNodes.has(selected)) {
      this.#state.step = (cause ?? failure).id;
    }
    const current = nodesByID.get(this.#state.step);
    if (current && !this.#passesFilter(current)) {
      const replacement = [...listPath(current).reverse(), ...this.#tree.nodes].find((node) =>
        this.#passesFilter(node),
      );
      this.#state.step = (replacement ?? current).id;
      for (const node of listPath(replacement)) this.#visibleNodes.add(node);
    }
    this.#showNodes(changes.scope === undefined ? [...this.#visibleNodes] : this.#listScope());
  }

  /**
   * Selects the next node that satisfies predicate, wrapping around, and returns its rank among those, or "".
   * @param {(node: TraceNode) => boolean} predicate
   */
  #selectNext(predicate, isBackward = false) {
    const nodes = isBackward ? this.#listNodes().reverse() : this.#listNodes();
    const selectedIndex = nodes.findIndex((node) => node.id === this.#state.step);
    const next = nodes.slice(selectedIndex + 1).find(predicate) ?? nodes.find(predicate);
    if (!next) return "";
    this.#selectNode(next);
    const matches = this.#listNodes().filter(predicate);
    return `${matches.indexOf(next) + 1} of ${matches.length}`;
  }

  /** @param {TraceNode} node */
  #selectNode(node) {
    this.#state.step = node.id;
    this.#details.scrollTop = 0;
    if (!this.#passesFilter(node)) this.#state.observed = "";
    this.#showNodes([...this.#visibleNodes, ...listPath(node)]);
  }

  #listScope() {
    const selectedPath = listPath(this.#tree.nodesByID.get(this.#state.step));
    return this.#state.scope === "all" ? this.#tree.nodes : [...this.#causalNodes, ...selectedPath];
  }

  /** @param {TraceNode[]} nodes */
  #showNodes(nodes) {
    const scope = new Set(this.#listScope());
    this.#visibleNodes = new Set(nodes);
    const isScope = scope.size === this.#visibleNodes.size && nodes.every((node) => scope.has(node));
    this.#state.rows = isScope ? "" : encodeNodes(this.#tree.nodes, this.#visibleNodes);
    this.#renderView();
  }

  /** @param {TraceNode} node */
  #passesFilter(node) {
    return !this.#state.observed || (node.label !== "inferred" && !findUnsent(node));
  }

  /**
   * Returns the nearest descendants of node that pass the label filter.
   * @param {TraceNode} node
   * @returns {TraceNode[]}
   */
  #listChildren(node) {
    return node.children.flatMap((child) => (this.#passesFilter(child) ? [child] : this.#listChildren(child)));
  }

  /** Returns the nodes that pass the label filter, in row order. */
  #listNodes() {
    const nodes = this.#tree.nodes.filter((node) => this.#passesFilter(node));
    return this.#state.order === "time" ? nodes.sort((a, b) => a.time - b.time) : nodes;
  }

  /** Returns, for each node, the number of rows that are collapsed into it. */
  #countCollapsed() {
    /** @type {Map<TraceNode, number>} */
    const counts = new Map();
    for (const node of this.#tree.nodes.toReversed()) {
      const passes = this.#passesFilter(node);
      if (!node.parent || (passes && this.#visibleNodes.has(node))) continue;
      counts.set(node.parent, (counts.get(node.parent) ?? 0) + (counts.get(node) ?? 0) + Number(passes));
    }
    return counts;
  }

  /** Shows or hides all that inference has concluded, if the filter has changed. */
  #applyObservedFilter() {
    const [tree, { observed }] = [this.#tree, this.#state];
    if (this.#summary.dataset.observed === observed) return;
    const { stepsByID, failure, cause } = this.#conclusions;
    [tree.failure, tree.cause] = observed ? [] : [failure, cause];
    for (const node of tree.nodes) {
      const step = stepsByID.get(node.id);
      node.step = observed && step ? removeInference(step) : step;
    }
    const heading = "Observed steps and gaps only; their grouping into a trace is inferred";
    const summary = observed
      ? createBlock("trace-summary", createElement("h1", {}, heading), this.#options.actions)
      : createTraceSummary(tree, this.#references, this.#options);
    summary.dataset.observed = observed;
    this.#summary.replaceWith(summary);
    this.#summary = summary;
  }

  #renderView() {
    this.#applyObservedFilter();
    const [tree, state] = [this.#tree, this.#state];
    const selected = tree.nodesByID.get(state.step) ?? tree.nodes[0];
    const [nodes, collapsedCounts] = [this.#listNodes(), this.#countCollapsed()];
    const rows = nodes
      .filter((node) => this.#visibleNodes.has(node))
      .map((node) => ({
        node,
        depth: state.order || state.observed ? 0 : node.depth,
        collapsedCount: collapsedCounts.get(node) ?? 0,
        causeMarker: getCauseMarker(tree, node),
        isCausal: this.#causalNodes.has(node),
      }));
    const waterfallDuration = state.layout === "waterfall" ? Math.max(tree.duration, 1) : 0;
    this.#details.hidden = state.details !== "";
    this.#diagram.showRows(rows, selected, { rowHeight: rowHeights[state.zoom], waterfallDuration });
    this.#toolbar.showCounts(state, nodes, rows.length, tree.nodes.length);
    setChildren(this.#details, createDetails(tree, selected, this.#options, this.#references));
    this.#options.onStateChange?.(state);
  }
}

/**
 * Returns the FNV-1a hash of what the ids of trace stand for.
 * @param {Trace} trace
 */
function hashSteps({ steps, gaps }) {
  const text = [
    ...steps.map(({ id, type, from, to }) => [id, type, from, to]),
    ...gaps.map(({ id, from, to }) => [id, from, to]),
  ].join();
  let hash = 0x811c9dc5;
  for (let index = 0; index < text.length; index++) hash = Math.imul(hash ^ text.charCodeAt(index), 0x01000193);
  return (hash >>> 0).toString(16);
}

/**
 * Returns a subset of nodes as a hexadecimal bit set, for a link.
 * @param {TraceNode[]} nodes
 * @param {Set<TraceNode>} subset
 */
function encodeNodes(nodes, subset) {
  return BigInt(`0b${nodes.map((node) => Number(subset.has(node))).join("")}`).toString(16);
}

/**
 * Is the inverse of encodeNodes, and returns undefined for any other text.
 * @param {TraceNode[]} nodes
 * @param {string | null} text
 */
function decodeNodes(nodes, text) {
  const bits = /^[\da-f]+$/.test(text ?? "") ? BigInt(`0x${text}`).toString(2) : "";
  return bits.length === nodes.length
    ? nodes.filter((_node, index) => bits[index] === "1").flatMap(listPath)
    : undefined;
}
