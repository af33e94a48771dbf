// DOM construction. Strings always become text nodes or attribute values, never markup.

/** @typedef {Node | string | false | undefined} Child */
/** @typedef {Record<string, string | number | boolean | undefined | ((event: any) => void)>} Attributes */

/**
 * Sets attributes and appends children. A function is a listener for the event that its key names.
 * A false or undefined attribute or child is skipped.
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (value !== false && value !== undefined) element.setAttribute(name, String(value));
  }
  setChildren(element, children);
  return element;
}

/**
 * @param {Element} element
 * @param {Child[]} children
 */
export function setChildren(element, children) {
  element.replaceChildren(...children.filter((child) => child !== false && child !== undefined));
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

/**
 * @template {keyof SVGElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function createShape(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @param {string} className
 * @param {Child[]} children
 */
export function createBlock(className, ...children) {
  return createElement("div", { class: className }, ...children);
}

/**
 * @param {string} className
 * @param {Child[]} children
 */
export function createSpan(className, ...children) {
  return createElement("span", { class: className }, ...children);
}

/**
 * Sets style properties in pixels. The content security policy forbids style attributes.
 * @template {HTMLElement} T
 * @param {T} element
 * @param {Record<string, number>} lengths
 */
export function setPixels(element, lengths) {
  for (const [property, length] of Object.entries(lengths)) element.style.setProperty(property, `${length}px`);
  return element;
}

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 */
export function createTable(headings, rows) {
  const createRow = (/** @type {"th" | "td"} */ tag, /** @type {Child[]} */ cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells))),
  );
}

/**
 * @param {Attributes} attributes
 * @param {Record<string, string>} labelsByValue
 * @param {string} selectedValue
 */
export function createSelect(attributes, labelsByValue, selectedValue) {
  const options = Object.entries(labelsByValue).map(([value, label]) =>
    createElement("option", { value, selected: value === selectedValue }, label),
  );
  return createElement("select", attributes, ...options);
}

/**
 * @param {string} label
 * @param {() => string} getText
 */
export function createCopyButton(label, getText) {
  const button = createElement("button", { type: "button", class: "copy" }, label);
  button.addEventListener("click", async () => {
    try {
      await navigator.clipboard.writeText(getText());
      button.textContent = "Copied";
      setTimeout(() => (button.textContent = label), 1500);
    } catch {
      prompt(label, getText());
    }
  });
  return button;
}

/**
 * @param {unknown} error
 * @param {() => void} [onRetry] by default, the page is loaded again
 */
export function createErrorNotice(error, onRetry = () => dispatchEvent(new HashChangeEvent("hashchange"))) {
  const message = error instanceof Error ? error.message : String(error);
  const retry = createElement("button", { type: "button", class: "retry", click: onRetry }, "Retry");
  return createElement("div", { class: "notice failure", role: "alert" }, message, retry);
}
