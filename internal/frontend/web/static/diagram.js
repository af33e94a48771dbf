// The scrolling diagram. Only the rows in view exist in the document, except while it is printed.

/** @import { TraceNode } from "../types.js" */
/** @import { Geometry, Row } from "./diagram-row.js" */
import { computeLayout, createHostBands, createLaneHeadings } from "./diagram-lanes.js";
import { createRow, rowHeights } from "./diagram-row.js";
import { createBlock, createElement, createSpan, setChildren, setPixels } from "./dom.js";
import { formatDuration } from "./format.js";

const maxSummaryWidth = 480;
const overscanRows = 12;
/** The rows that a large window shows. */
const maxRowsInView = 100;
/** The width of a printed page in portrait orientation, in pixels. */
const printWidth = 700;

/**
 * @typedef {object} DiagramHandlers
 * @property {(node: TraceNode) => void} onSelect
 * @property {(node: TraceNode) => void} onExpand
 * @property {(node: TraceNode) => void} onCollapse
 * @property {(rowIndex: number) => void} onScroll
 */

export class Diagram {
  /** @type {Row[]} */
  #rows = [];
  /** @type {TraceNode | undefined} */
  #selected;
  /** @type {Geometry} */
  #geometry = { rowHeight: rowHeights[""], waterfallDuration: 0 };
  #layout = computeLayout([], 0);
  #isPrinting = false;
  /** @type {number | undefined} the first row in view, until the diagram has a size */
  #initialRowIndex;
  #handlers;
  #heading = createBlock("diagram-heading");
  #bands = createBlock("host-bands");
  #rowContainer = createBlock("rows");

  /** @param {DiagramHandlers} handlers */
  constructor(handlers) {
    this.#handlers = handlers;
    const attributes = { class: "diagram", tabindex: 0, role: "listbox", "aria-label": "Steps" };
    const body = createBlock("diagram-body", this.#bands, this.#rowContainer);
    this.element = createElement("div", attributes, this.#heading, body);
    this.element.addEventListener("scroll", () => this.#renderRows());
    this.element.addEventListener("scrollend", () =>
      handlers.onScroll(Math.round(this.element.scrollTop / this.#geometry.rowHeight)),
    );
    const attachment = new AbortController();
    const { signal } = attachment;
    addEventListener("keydown", (event) => this.#handleKey(event), { signal });
    addEventListener("beforeprint", () => this.#setPrinting(true), { signal });
    addEventListener("afterprint", () => this.#setPrinting(false), { signal });
    new ResizeObserver(() => (this.element.isConnected ? this.#renderAll() : attachment.abort())).observe(
      this.element,
      { box: "border-box" },
    );
  }

  /** @param {string | null} rowIndex of the first row in view */
  restoreScroll(rowIndex) {
    this.#initialRowIndex = rowIndex ? Number(rowIndex) : undefined;
  }

  /**
   * @param {Row[]} rows
   * @param {TraceNode | undefined} selected
   * @param {Geometry} geometry
   */
  showRows(rows, selected, geometry) {
    this.#rows = rows;
    this.#selected = selected;
    this.#geometry = geometry;
    this.#renderAll();
  }

  /** @param {boolean} isPrinting */
  #setPrinting(isPrinting) {
    this.#isPrinting = isPrinting;
    this.#renderAll();
  }

  #renderAll() {
    const { rowHeight, waterfallDuration } = this.#geometry;
    const width = this.#isPrinting ? printWidth : this.element.clientWidth;
    const summaryWidth = Math.min(maxSummaryWidth, Math.floor(0.55 * width));
    this.#layout = computeLayout(this.#rows, width - summaryWidth);
    const corner = createBlock("summary", createSpan("offset", "ms"), createSpan("muted", "Step"));
    const columns = waterfallDuration
      ? createBlock(
          "waterfall-heading muted",
          ...[0, 1, 2, 3, 4].map((quarter) =>
            createSpan("", quarter ? formatDuration((quarter * waterfallDuration) / 4) : "0"),
          ),
        )
      : createLaneHeadings(this.#layout, this.#selected);
    setChildren(this.#heading, [corner, columns]);
    setChildren(this.#bands, waterfallDuration ? [] : createHostBands(this.#layout));
    setPixels(this.element, { "--summary-width": summaryWidth, "--row-height": rowHeight });
    setPixels(this.#rowContainer, { height: this.#rows.length * rowHeight });
    this.element.setAttribute("aria-activedescendant", this.#selected ? `node-${this.#selected.id}` : "");
    this.#scrollToSelection();
    this.#renderRows();
  }

  /** Scrolls to the restored position, or else the least distance that shows the selected row. */
  #scrollToSelection() {
    const { element } = this;
    const { rowHeight } = this.#geometry;
    const index = this.#findSelectedIndex();
    const visibleHeight = element.clientHeight - this.#heading.offsetHeight;
    if (element.clientHeight > 0 && this.#initialRowIndex !== undefined) {
      // A selection below the first row may have been in view in a larger window.
      const bottom =
        index >= this.#initialRowIndex && index - this.#initialRowIndex < maxRowsInView ? (index + 1) * rowHeight : 0;
      element.scrollTop = Math.max(this.#initialRowIndex * rowHeight, bottom - visibleHeight);
      this.#initialRowIndex = undefined;
    } else if (index >= 0) {
      const top = Math.max(element.scrollTop, (index + 3) * rowHeight - visibleHeight);
      element.scrollTop = Math.min(top, (index - 2) * rowHeight);
    }
  }

  #findSelectedIndex() {
    return this.#rows.findIndex((row) => row.node === this.#selected);
  }

  #renderRows() {
    const { scrollTop, clientHeight } = this.element;
    const { rowHeight } = this.#geometry;
    const first = this.#isPrinting ? 0 : Math.max(0, Math.floor(scrollTop / rowHeight) - overscanRows);
    const last = this.#isPrinting ? Infinity : Math.ceil((scrollTop + clientHeight) / rowHeight) + overscanRows;
    const elements = this.#rows.slice(first, last).map((row, index) => {
      const element = createRow(row, this.#layout, this.#geometry, () => this.#handlers.onExpand(row.node));
      element.ariaSelected = String(row.node === this.#selected);
      element.addEventListener("click", () => this.#handlers.onSelect(row.node));
      return setPixels(element, { top: (first + index) * rowHeight });
    });
    setChildren(this.#rowContainer, elements);
  }

  /**
   * The keys work wherever the focus is, except in a control that uses them itself.
   * @param {KeyboardEvent} event
   */
  #handleKey(event) {
    const isEditing =
      event.target instanceof Element && event.target.matches("select, [type=search], [type=radio]:focus-visible");
    if (event.altKey || event.ctrlKey || event.metaKey || isEditing || !this.element.isConnected) return;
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
