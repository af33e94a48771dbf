// The controls above the diagram.

/** @import { TraceNode, TraceTree, ViewState } from "../types.js" */
import { rowHeights } from "./diagram-row.js";
import { createBlock, createElement, createSelect, createSpan, setChildren } from "./dom.js";
import { formatCount, formatFields, formatNumber } from "./format.js";
import { formatType, hasCaptureGap, isFailure, isUncertain } from "./trace-tree.js";

/**
 * @typedef {object} ToolbarHandlers
 * @property {(changes: Partial<ViewState>) => void} onChange
 * @property {(predicate: (node: TraceNode) => boolean, isBackward?: boolean) => string} onJump returns the rank of the node, such as "2 of 5", or ""
 */

/** @type {[className: string, noun: string, predicate: (node: TraceNode) => boolean][]} */
const jumps = [
  ["failure", "failure", isFailure],
  ["warning", "uncertain step", isUncertain],
  ["gap", "gap", hasCaptureGap],
];

export class Toolbar {
  #handlers;
  #jumpButtons;
  #rowCount = createSpan("muted row-count");
  #observed;

  /**
   * @param {TraceTree} tree
   * @param {ViewState} state
   * @param {ToolbarHandlers} handlers
   */
  constructor(tree, state, handlers) {
    this.#handlers = handlers;
    this.#observed = this.#createCheckbox("observed", state.observed !== "", (checked) => (checked ? "only" : ""));
    this.#jumpButtons = jumps.map(([className, noun, predicate]) => {
      const click = () => handlers.onJump(predicate);
      return createElement("button", { class: `badge ${className}`, title: `Select the next ${noun}`, click });
    });
    const zoomLabels = Object.fromEntries(Object.keys(rowHeights).map((zoom) => [zoom, `${zoom || "medium"} rows`]));
    const details = this.#createCheckbox("details", state.details === "", (checked) => (checked ? "" : "hidden"));
    this.element = createBlock(
      "toolbar",
      tree.failure && this.#createScopeOptions(state.scope),
      this.#createSelect("layout", "Layout", { "": "Sequence", waterfall: "Waterfall" }, state.layout),
      this.#createSelect("order", "Row order", { "": "Call order", time: "Time order" }, state.order),
      this.#createSelect("zoom", "Zoom", zoomLabels, state.zoom),
      createElement("label", {}, this.#observed, "Observed only"),
      createElement("label", {}, details, "Details"),
      ...this.#createFindControls(),
      ...this.#jumpButtons,
      this.#rowCount,
    );
  }

  /**
   * @param {ViewState} state
   * @param {TraceNode[]} nodes those that pass the label filter
   * @param {number} rowCount
   * @param {number} totalCount
   */
  showCounts(state, nodes, rowCount, totalCount) {
    this.#observed.checked = state.observed !== "";
    for (const [index, [, noun, predicate]] of jumps.entries()) {
      const count = nodes.filter(predicate).length;
      this.#jumpButtons[index].hidden = count === 0;
      setChildren(this.#jumpButtons[index], [`${formatCount(count, noun)} ›`]);
    }
    this.#rowCount.textContent = `${formatNumber(rowCount)} of ${formatNumber(totalCount)} shown`;
  }

  /**
   * A click applies its scope even if that is selected already, which undoes expanding and collapsing.
   * @param {string} selectedScope
   */
  #createScopeOptions(selectedScope) {
    const options = Object.entries({ "": "Path to the cause", all: "All steps" }).map(([scope, label]) => {
      const click = () => this.#handlers.onChange({ scope });
      const attributes = { type: "radio", name: "scope", value: scope, checked: scope === selectedScope, click };
      return createElement("label", {}, createElement("input", attributes), label);
    });
    return createBlock("segments", ...options);
  }

  /**
   * @param {keyof ViewState} name
   * @param {string} label
   * @param {Record<string, string>} labelsByValue
   * @param {string} value
   */
  #createSelect(name, label, labelsByValue, value) {
    const select = createSelect({ name, "aria-label": label }, labelsByValue, value);
    select.addEventListener("change", () => this.#handlers.onChange({ [name]: select.value }));
    return select;
  }

  /**
   * @param {keyof ViewState} name
   * @param {boolean} checked
   * @param {(checked: boolean) => string} getValue
   */
  #createCheckbox(name, checked, getValue) {
    const input = createElement("input", { type: "checkbox", name, checked });
    input.addEventListener("change", () => this.#handlers.onChange({ [name]: getValue(input.checked) }));
    return input;
  }

  #createFindControls() {
    const title = "Enter selects the next match, and Shift+Enter the previous one";
    const input = createElement("input", { type: "search", placeholder: "Find", "aria-label": "Find a step", title });
    const rank = createSpan("muted match-rank");
    const matchesInput = (/** @type {TraceNode} */ node) => {
      const { id, from, to, step } = node;
      const text = input.value.trim().toLowerCase();
      const columns = [formatType(node), from.component, from.host, to.component, to.host, step?.rule, step?.outcome];
      const row = [...columns, step && formatFields(step)].join(" ").toLowerCase();
      return /^[sg]\d+$/.test(text) ? id === text : text.split(/[\s→]+/).every((word) => row.includes(word));
    };
    input.addEventListener("keydown", (event) => {
      rank.textContent = event.key === "Enter" ? this.#handlers.onJump(matchesInput, event.shiftKey) : "";
      input.ariaInvalid = String(event.key === "Enter" && !rank.textContent);
    });
    return [input, rank];
  }
}
