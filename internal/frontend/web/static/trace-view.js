// The interactive view of one trace, shared by the web interface and the HTML report.

/** @import { Trace, TraceNode, TraceViewOptions } from "../types.js" */
import { createDetails } from "./details.js";
import { Diagram } from "./diagram.js";
import { createBlock, createElement, createSelect, createSpan, setChildren } from "./dom.js";
import { formatCount, formatFields, formatNumber } from "./format.js";
import { createLegend, createTraceSummary } from "./trace-summary.js";
import { buildTree, findCausalNodes, formatType, isFailure, isUncertain, listPath } from "./trace-tree.js";

export class TraceView {
  #tree;
  #options;
  #causalNodes;
  /** The shareable state: the names and values are those of the link's parameters. */
  #state;
  /** @type {Set<TraceNode>} closed under taking parents */
  #visibleNodes = new Set();
  #rowCount = createSpan("muted row-count");
  #details = createElement("aside", { class: "details", "aria-label": "Step details" });
  #diagram = new Diagram({
    onSelect: (node) => this.#selectNode(node),
    onExpand: (node) => this.#showNodes([...this.#visibleNodes, ...node.children]),
    onCollapse: (node) =>
      this.#showNodes([...this.#visibleNodes].filter((other) => !listPath(other.parent).includes(node))),
  });

  /**
   * @param {Trace} trace
   * @param {TraceViewOptions} options
   */
  constructor(trace, options) {
    const { parameters } = options;
    const tree = buildTree(trace);
    const searchedNode = tree.nodes.find((node) =>
      node.step?.evidence?.some((tap) => tap.capture_time === parameters.get("at")),
    );
    this.#tree = tree;
    this.#options = options;
    this.#causalNodes = findCausalNodes(tree, searchedNode);
    this.#state = {
      step: (
        tree.nodesByID.get(parameters.get("step") ?? searchedNode?.step?.cause ?? "") ??
        searchedNode ??
        tree.cause ??
        tree.nodes[0]
      ).id,
      scope: tree.cause && parameters.get("scope") !== "all" ? "" : "all",
      order: parameters.get("order") === "time" ? "time" : "",
      observed: parameters.has("observed") ? "only" : "",
    };
    const panes = createBlock(
      "panes",
      createBlock("diagram-pane", this.#createToolbar(), this.#diagram.element, createLegend()),
      this.#details,
    );
    this.element = createBlock("trace-view", createTraceSummary(tree, options.timeZone), panes);
    this.#applyScope();
  }

  #createToolbar() {
    const state = this.#state;
    /** @type {(scope: string, label: string) => HTMLElement} */
    const createScopeOption = (scope, label) => {
      const change = () => {
        state.scope = scope;
        this.#applyScope();
      };
      return createElement(
        "label",
        {},
        createElement("input", { type: "radio", name: "scope", value: scope, checked: state.scope === scope, change }),
        label,
      );
    };
    const order = createSelect(
      { name: "order", "aria-label": "Row order" },
      { "": "Call order", time: "Time order" },
      state.order,
    );
    const observed = createElement("input", { type: "checkbox", name: "observed", checked: state.observed !== "" });
    for (const control of [order, observed]) {
      control.addEventListener("change", () => {
        Object.assign(state, { order: order.value, observed: observed.checked ? "only" : "" });
        this.#renderView();
      });
    }
    return createBlock(
      "toolbar",
      this.#tree.cause &&
        createBlock("segments", createScopeOption("", "Path to the cause"), createScopeOption("all", "All steps")),
      order,
      createElement("label", {}, observed, "Observed only"),
      this.#createFindInput(),
      this.#createJumpButton("failure", "failure", isFailure),
      this.#createJumpButton("warning", "uncertain step", isUncertain),
      this.#createJumpButton("gap", "gap", (node) => node.gaps.length > 0),
      this.#rowCount,
    );
  }

  #createFindInput() {
    const input = createElement("input", {
      type: "search",
      placeholder: "Find (Enter for next)",
      "aria-label": "Find a step",
    });
    const matchesInput = (/** @type {TraceNode} */ node) => {
      const { from, to, step } = node;
      const words = [formatType(node), from.component, from.host, to.component, to.host, step && formatFields(step)];
      return words.join(" ").toLowerCase().includes(input.value.trim().toLowerCase());
    };
    input.addEventListener("keydown", (event) => {
      input.ariaInvalid = String(event.key === "Enter" && !this.#selectNext(matchesInput));
    });
    return input;
  }

  /**
   * @param {string} className
   * @param {string} noun
   * @param {(node: TraceNode) => boolean} predicate
   */
  #createJumpButton(className, noun, predicate) {
    const count = this.#tree.nodes.filter(predicate).length;
    const attributes = {
      class: `badge ${className}`,
      title: `Select the next ${noun}`,
      click: () => this.#selectNext(predicate),
    };
    return count > 0 && createElement("button", attributes, `${formatCount(count, noun)} ›`);
  }

  /**
   * Selects the next node that satisfies predicate, wrapping around, and reports whether there is one.
   * @param {(node: TraceNode) => boolean} predicate
   */
  #selectNext(predicate) {
    const nodes = this.#listNodes();
    const selectedIndex = nodes.findIndex((node) => node.id === this.#state.step);
    const next = nodes.slice(selectedIndex + 1).find(predicate) ?? nodes.find(predicate);
    if (next) this.#selectNode(next);
    return next !== undefined;
  }

  /** @param {TraceNode} node */
  #selectNode(node) {
    this.#state.step = node.id;
    this.#showNodes([...this.#visibleNodes, ...listPath(node)]);
  }

  #applyScope() {
    const selectedPath = listPath(this.#tree.nodesByID.get(this.#state.step));
    this.#showNodes(this.#state.scope === "all" ? this.#tree.nodes : [...this.#causalNodes, ...selectedPath]);
  }

  /** @param {TraceNode[]} nodes */
  #showNodes(nodes) {
    this.#visibleNodes = new Set(nodes);
    this.#renderView();
  }

  /** Returns the nodes that pass the label filter, in row order. */
  #listNodes() {
    const nodes = this.#tree.nodes.filter((node) => !this.#state.observed || node.label !== "inferred");
    return this.#state.order === "time" ? nodes.sort((a, b) => a.time - b.time) : nodes;
  }

  #renderView() {
    const tree = this.#tree;
    const selected = tree.nodesByID.get(this.#state.step) ?? tree.nodes[0];
    const rows = this.#listNodes()
      .filter((node) => this.#visibleNodes.has(node))
      .map((node) => ({
        node,
        depth: this.#state.order || this.#state.observed ? 0 : node.depth,
        hiddenCount: node.children.reduce(
          (sum, child) => (this.#visibleNodes.has(child) ? sum : sum + child.descendantCount + 1),
          0,
        ),
        isCause: node === tree.cause,
        isCausal: this.#causalNodes.has(node),
      }));
    this.#diagram.showRows(rows, selected);
    this.#diagram.scrollToSelection();
    this.#rowCount.textContent = `${formatNumber(rows.length)} of ${formatNumber(tree.nodes.length)} shown`;
    setChildren(
      this.#details,
      createDetails(tree, selected, this.#options, (node) => this.#selectNode(node)),
    );
    this.#options.onStateChange?.(this.#state);
  }
}
