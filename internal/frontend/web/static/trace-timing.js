// Where the time of a trace went, and which usual steps it lacks.

/** @import { Timing, TraceTree } from "../types.js" */
/** @import { References } from "./trace-summary.js" */
import { createBlock, createElement } from "./dom.js";
import { formatDuration } from "./format.js";
import { formatType } from "./trace-tree.js";

/**
 * Returns the words before and after the message of part.
 * @param {NonNullable<Timing["parts"]>[number]} part
 */
function describePart({ kind, components = [], hosts, usual_ns }) {
  const location = hosts.join(" and ");
  if (kind === "network") return ["for ", ` between ${location}`];
  if (kind === "blocked") return ["for ", ` in a blocked flow between ${location}`];
  if (kind === "waiting") return [`waiting for ${components.join(", ")} to answer `, ""];
  const candidates = hosts.length > 1 ? [...components, "the network"] : components;
  return [
    `in ${candidates.length > 1 ? "any of " : ""}${candidates.join(", ")} on ${location}, before `,
    usual_ns ? `; usually ${formatDuration(usual_ns)}` : "",
  ];
}

/**
 * Returns facts, and under them the timing of tree. That starts collapsed if tree has a failure.
 * @param {TraceTree} tree
 * @param {References} references
 * @param {HTMLElement} facts
 */
export function createTiming({ trace: { timing }, nodesByID, failure }, references, facts) {
  if (!timing?.parts && !timing?.absent) return facts;
  const parts = (timing.parts ?? []).map((part) => {
    const node = nodesByID.get(part.step);
    const [before, after] = describePart(part);
    const link = references.createLink(part, node ? formatType(node) : part.step);
    const duration = createElement("b", {}, formatDuration(part.duration_ns));
    return createBlock("time-part", duration, ` ${before}`, link, after);
  });
  const absent = (timing.absent ?? []).flatMap(({ parent, type }, index) => [
    index > 0 ? ", " : "Lacks the usual: ",
    references.createLink({ step: parent }, `${type} from ${nodesByID.get(parent)?.to.component}`),
  ]);
  const summary = createElement("summary", { class: "muted", title: "Where the time went" }, ...facts.childNodes);
  const details = createElement(
    "details",
    { class: "timing" },
    summary,
    createBlock("muted", "Where the time went:"),
    ...parts,
    createBlock("", ...absent),
  );
  details.toggleAttribute("open", !failure);
  return details;
}
