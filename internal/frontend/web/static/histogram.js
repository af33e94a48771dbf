// The histogram of findings over time. A click or a drag selects a narrower window.

/** @import { SearchResult } from "../types.js" */
/** @import { TimeRange } from "./time-axis.js" */
import { createBlock, createShape } from "./dom.js";
import { addDuration, formatDuration, formatNumber, formatTime, measureDuration } from "./format.js";
import { getTimeZone } from "./route.js";
import { createTimeAxis, locateRange } from "./time-axis.js";

const plotHeight = 110;
const missingBandHeight = 5;

/**
 * @param {SearchResult} result
 * @param {(range: TimeRange) => void} onSelect
 */
export function createHistogram(result, onSelect) {
  const series = Object.entries(result.histogram.counts);
  const totals =
    series[0]?.[1].map((_count, index) => series.reduce((sum, [, counts]) => sum + counts[index], 0)) ?? [];
  const peak = Math.max(0, ...totals);
  const plot = createShape("svg", {
    class: "plot",
    width: "100%",
    height: plotHeight + missingBandHeight,
    role: "img",
    "aria-label": "Findings over time",
  });
  for (const [index, total] of totals.entries()) {
    if (total > 0) plot.append(createBar(result, index, plotHeight / peak));
  }
  const missingBands = new Map(
    result.missing.map((range) => locateRange(result, range)).map((band) => [band.x + band.width, band]),
  );
  for (const band of missingBands.values()) {
    plot.append(createShape("rect", { class: "missing-band", ...band, y: plotHeight + 1, height: missingBandHeight }));
  }
  attachSelection(plot, result, onSelect);
  const scale = `Peak ${formatNumber(peak)} per ${formatDuration(result.histogram.bucket_ns)}. Click or drag to zoom.`;
  const caption = createBlock(
    "caption muted",
    scale,
    missingBands.size > 0 && " The band under the bars marks missing coverage.",
  );
  return createBlock("histogram", caption, plot, createTimeAxis(result));
}

/**
 * Returns the range from bucket firstIndex to bucket lastIndex, inclusive.
 * @param {SearchResult} result
 * @param {number} firstIndex
 * @param {number} lastIndex
 */
function getBucketRange({ histogram: { start, bucket_ns } }, firstIndex, lastIndex = firstIndex) {
  return { start: addDuration(start, firstIndex * bucket_ns), end: addDuration(start, (lastIndex + 1) * bucket_ns) };
}

/**
 * @param {SearchResult} result
 * @param {number} index
 * @param {number} pixelsPerFinding
 */
function createBar(result, index, pixelsPerFinding) {
  const range = getBucketRange(result, index);
  const bar = createShape("g", { class: "bar" });
  const lines = [formatTime(range.start, getTimeZone())];
  let y = plotHeight;
  for (const [kind, counts] of Object.entries(result.histogram.counts)) {
    if (counts[index] === 0) continue;
    const height = Math.max(2, counts[index] * pixelsPerFinding);
    y -= height;
    bar.append(createShape("rect", { class: `kind-${kind}`, ...locateRange(result, range), y, height }));
    lines.push(`${kind}: ${formatNumber(counts[index])}`);
  }
  bar.append(createShape("title", {}, lines.join("\n")));
  return bar;
}

/**
 * @param {SVGSVGElement} plot
 * @param {SearchResult} result
 * @param {(range: TimeRange) => void} onSelect
 */
function attachSelection(plot, result, onSelect) {
  const highlight = createShape("g");
  plot.append(highlight);
  let anchorIndex = -1;
  const findBucket = (/** @type {PointerEvent} */ event) => {
    const { left, width } = plot.getBoundingClientRect();
    const offset =
      Math.max(0, Math.min(0.9999, (event.clientX - left) / width)) * measureDuration(result.start, result.end);
    return Math.floor((offset + measureDuration(result.histogram.start, result.start)) / result.histogram.bucket_ns);
  };
  const getSelection = (/** @type {PointerEvent} */ event) => {
    const index = findBucket(event);
    const { start, end } = getBucketRange(result, Math.min(anchorIndex, index), Math.max(anchorIndex, index));
    return { start: start > result.start ? start : result.start, end: end < result.end ? end : result.end };
  };
  plot.addEventListener("pointerdown", (event) => {
    if (event.button !== 0) return;
    anchorIndex = findBucket(event);
    plot.setPointerCapture(event.pointerId);
  });
  plot.addEventListener("pointermove", (event) => {
    if (anchorIndex < 0) return;
    highlight.replaceChildren(
      createShape("rect", { class: "selection", ...locateRange(result, getSelection(event)), height: plotHeight }),
    );
  });
  plot.addEventListener("pointerup", (event) => anchorIndex >= 0 && onSelect(getSelection(event)));
  plot.addEventListener("lostpointercapture", () => {
    anchorIndex = -1;
    highlight.replaceChildren();
  });
}
