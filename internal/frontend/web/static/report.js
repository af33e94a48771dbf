// Entry point of the self-contained HTML report. The answer is embedded in the document.

/** @import { Answer, Trace } from "../types.js" */
import { createBlock, createSelect, setChildren } from "./dom.js";
import { formatTime, parseJSON } from "./format.js";
import { createMissingNotice } from "./missing.js";
import { TraceView } from "./trace-view.js";

/** @type {Answer} */
const answer = parseJSON(document.getElementById("answer")?.textContent ?? "");
/** @type {Record<string, string>} */
const rules = parseJSON(document.getElementById("rules")?.textContent ?? "");
const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const timeZone = main.dataset.timeZone ?? "UTC";

/**
 * One view for each origin among the selected failures of each trace.
 * @type {{ trace: Trace, failureID?: string, label: string }[]}
 */
const views = answer.traces.flatMap((trace, index) => {
  const selectedIDs = answer.selected?.find((selection) => selection.trace === trace.id)?.steps ?? [];
  const failures = selectedIDs.flatMap((id) => trace.steps.find((step) => step.id === id) ?? []);
  const [root] = trace.steps;
  const label = `Trace ${index + 1} of ${answer.traces.length}: ${root.type} at ${formatTime(root.send_time, timeZone)}`;
  const explained = [...Map.groupBy(failures, (step) => step.cause ?? step.id).values()].map(([failure]) => ({
    trace,
    failureID: failure.id,
    label: `${label}, ${failure.type} (${failure.id})`,
  }));
  return explained.length > 0 ? explained : [{ trace, label }];
});

/** @param {number} index */
function showView(index) {
  const { trace, failureID } = views[index] ?? {};
  const isPartial = answer.missing.length > 0;
  const view =
    trace && new TraceView(trace, { timeZone, failureID, rules, isPartial, parameters: new URLSearchParams() });
  setChildren(main, [
    createMissingNotice(answer.missing, timeZone),
    view?.element ?? createBlock("empty", "The answer holds no trace."),
  ]);
}

if (views.length > 1) {
  const labels = Object.fromEntries(views.map(({ label }, index) => [index, label]));
  const select = createSelect({ "aria-label": "Trace" }, labels, "0");
  select.addEventListener("change", () => showView(select.selectedIndex));
  document.querySelector("header")?.append(select);
}
showView(0);
