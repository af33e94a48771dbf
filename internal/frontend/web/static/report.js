// Entry point of the self-contained HTML report. The answer is embedded in the document.

/** @import { Answer } from "../types.js" */
import { createBlock, createSelect, setChildren } from "./dom.js";
import { formatTime, parseJSON } from "./format.js";
import { createMissingNotice } from "./missing.js";
import { TraceView } from "./trace-view.js";

const timeZone = "UTC";

/** @type {Answer} */
const answer = parseJSON(document.getElementById("answer")?.textContent ?? "");
const main = /** @type {HTMLElement} */ (document.querySelector("main"));

/** @param {number} index */
function showTrace(index) {
  const trace = answer.traces[index];
  const view = trace && new TraceView(trace, { timeZone, parameters: new URLSearchParams() }).element;
  setChildren(main, [
    createMissingNotice(answer.missing, timeZone),
    view ?? createBlock("empty", "The answer holds no trace."),
  ]);
}

if (answer.traces.length > 1) {
  const labels = answer.traces.map(({ steps: [root] }, index) => [
    index,
    `Trace ${index + 1} of ${answer.traces.length}: ${root.type} at ${formatTime(root.send_time, timeZone)}`,
  ]);
  const select = createSelect({ "aria-label": "Trace" }, Object.fromEntries(labels), "0");
  select.addEventListener("change", () => showTrace(select.selectedIndex));
  document.querySelector("header")?.append(select);
}
showTrace(0);
