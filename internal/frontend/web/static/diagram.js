// The scrolling sequence diagram. Only the rows in view exist in the document.

/** @import { TraceNode } from "../types.js" */
/** @import { Row } from "./diagram-row.js" */
import { computeLayout, createHostBands, createLaneHeadings } from "./diagram-lanes.js";
import { createRow, rowHeight } from "./diagram-row.js";
import { createBlock, createElement, createSpan, setChildren, setPixels } from "./dom.js";

const summaryWidth = 380;
const overscanRows = 12;

/**
 * @typedef {object} DiagramHandlers
 * @property {(node: TraceNode) => void} onSelect
 * @property {(node: TraceNode) => void} onExpand
 * @property {(node: TraceNode) => void} onCollapse
 */

export class Diagram {
  /** @type {Row[]} */
  #rows = [];
  /** @type {TraceNode | undefined} */
  #selected;
  #layout = computeLayout([], 0);
  #handlers;
  #heading = createBlock("diagram-heading");
  #bands = createBlock("host-bands");
  #rowContainer = createBlock("rows");

  /** @param {DiagramHandlers} handlers */
  constructor(handlers) {
    this.#handlers = handlers;
    const attributes = { class: "diagram", tabindex: 0, role: "listbox", "aria-label": "Sequence diagram" };
    this.element = createElement(
      "div",
      attributes,
      this.#heading,
      createBlock("diagram-body", this.#bands, this.#rowContainer),
    );
    setPixels(this.element, { "--summary-width": summaryWidth, "--row-height": rowHeight });
    this.element.addEventListener("scroll", () => this.#renderRows());
    this.element.addEventListener("keydown", (event) => this.#handleKey(event));
    new ResizeObserver(() => {
      this.showRows(this.#rows, this.#selected);
      this.scrollToSelection();
    }).observe(this.element, { box: "border-box" });
  }

  /**
   * @param {Row[]} rows
   * @param {TraceNode | undefined} selected
   */
  showRows(rows, selected) {
    this.#rows = rows;
    this.#selected = selected;
    this.#layout = computeLayout(
      rows.map((row) => row.node),
      this.element.clientWidth - summaryWidth,
    );
    const corner = createBlock("summary", createSpan("offset", "ms"), createSpan("muted", "Step"));
    setChildren(this.#heading, [corner, createLaneHeadings(this.#layout, selected)]);
    setChildren(this.#bands, createHostBands(this.#layout));
    setPixels(this.#rowContainer, { width: summaryWidth + this.#layout.width, height: rows.length * rowHeight });
    this.element.setAttribute("aria-activedescendant", selected ? `node-${selected.id}` : "");
    this.#renderRows();
  }

  /** Scrolls the least distance that shows the selected row, and its receiver if both ends do not fit. */
  scrollToSelection() {
    const index = this.#findSelectedIndex();
    if (index < 0) return;
    const { element } = this;
    const { node } = this.#rows[index];
    const visibleHeight = element.clientHeight - this.#heading.offsetHeight;
    const top = Math.max(element.scrollTop, (index + 3) * rowHeight - visibleHeight);
    element.scrollTop = Math.min(top, (index - 2) * rowHeight);
    for (const lane of [node.from, node.to]) {
      const center = this.#layout.centers.get(lane) ?? 0;
      const margin = Math.max(this.#layout.laneWidth, 60);
      const left = Math.max(element.scrollLeft, center + margin + summaryWidth - element.clientWidth);
      element.scrollLeft = Math.min(left, center - margin);
    }
    this.#renderRows();
  }

  #findSelectedIndex() {
    return this.#rows.findIndex((row) => row.node === this.#selected);
  }

  #renderRows() {
    const { scrollTop, clientHeight } = this.element;
    const first = Math.max(0, Math.floor(scrollTop / rowHeight) - overscanRows);
    const last = Math.ceil((scrollTop + clientHeight) / rowHeight) + overscanRows;
    const elements = this.#rows.slice(first, last).map((row, index) => {
      const element = createRow(row, this.#layout, () => this.#handlers.onExpand(row.node));
      element.ariaSelected = String(row.node === this.#selected);
      element.addEventListener("click", () => this.#handlers.onSelect(row.node));
      return setPixels(element, { top: (first + index) * rowHeight });
    });
    setChildren(this.#rowContainer, elements);
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    if (event.altKey || event.ctrlKey || event.metaKey) return;
    const index = this.#findSelectedIndex();
    const { onSelect, onExpand, onCollapse } = this.#handlers;
    /** @type {Record<string, [(node: TraceNode) => void, number] | undefined>} */
    const actions = {
      ArrowUp: [onSelect, index - 1],
      ArrowDown: [onSelect, index + 1],
      Home: [onSelect, 0],
      End: [onSelect, this.#rows.length - 1],
      ArrowRight: [onExpand, index],
      ArrowLeft: [onCollapse, index],
    };
    const action = actions[event.key];
    if (!action) return;
    event.preventDefault();
    const [handler, targetIndex] = action;
    if (this.#rows[targetIndex]) handler(this.#rows[targetIndex].node);
  }
}
