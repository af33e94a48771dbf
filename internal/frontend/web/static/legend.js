// The legend of the diagram.

import { createBlock, createShape, createSpan } from "./dom.js";
import { formatConfidence } from "./format.js";
import { uncertainBelow } from "./trace-tree.js";

export function createLegend() {
  const entries = Object.entries({
    observed: "● observed",
    inferred: "○ inferred",
    gap: "? missed by every tap",
    "observed uncertain": `▲ below ${formatConfidence(uncertainBelow)}`,
    "observed failure": "✕ failure",
  }).map(([className, text]) => {
    const halo = className.includes("uncertain") && createShape("path", { class: "halo", d: "M4,6h20" });
    const line = createShape("path", { class: "line", d: "M4,6h20" });
    return createSpan(className, createShape("svg", { width: 28, height: 12 }, halo, line), text);
  });
  return createBlock(
    "legend",
    ...entries,
    createSpan("", "~ estimated time"),
    createSpan("keys", "↑ ↓ select · → expand · ← collapse"),
  );
}
