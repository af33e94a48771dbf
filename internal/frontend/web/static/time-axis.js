// The time axis of the histogram and the coverage map.

import { createShape } from "./dom.js";
import { addDuration, formatTime, measureDuration, parseTime } from "./format.js";
import { getTimeZone } from "./route.js";

/** @typedef {{ start: string, end: string }} TimeRange */

const maxTickCount = 9;
const tickSeconds = [
  0.001, 0.005, 0.02, 0.1, 0.25, 0.5, 1, 2, 5, 15, 30, 60, 120, 300, 600, 1800, 3600, 10800, 21600, 43200,
];

/**
 * Returns the position of time in range, as a percentage from 0 to 100.
 * @param {TimeRange} range
 * @param {string} time
 */
export function locateTime({ start, end }, time) {
  return Math.max(0, Math.min(100, (100 * measureDuration(start, time)) / measureDuration(start, end)));
}

/**
 * Returns the x and width attributes of part within range.
 * @param {TimeRange} range
 * @param {TimeRange} part
 */
export function locateRange(range, part) {
  const left = locateTime(range, part.start);
  return { x: `${left}%`, width: `${Math.max(0.15, locateTime(range, part.end) - left)}%` };
}

/** @param {TimeRange} range */
export function createTimeAxis(range) {
  const duration = measureDuration(range.start, range.end);
  const minSeconds = duration / 1e9 / maxTickCount;
  const interval = Math.round(
    1e9 * (tickSeconds.find((seconds) => seconds >= minSeconds) ?? 86400 * Math.ceil(minSeconds / 86400)),
  );
  const axis = createShape("svg", { class: "time-axis", width: "100%", height: 20 });
  for (
    let offset = interval - Number(parseTime(range.start) % BigInt(interval));
    offset < duration;
    offset += interval
  ) {
    const time = addDuration(range.start, offset);
    const text = formatTime(time, getTimeZone());
    const label =
      interval < 1e9
        ? text.slice(11)
        : interval < 60e9
          ? text.slice(11, 19)
          : text.slice(interval < 21600e9 ? 11 : 5, 16);
    const position = locateTime(range, time);
    const x = `${position}%`;
    axis.append(createShape("line", { x1: x, x2: x, y2: 4 }));
    if (position > 3 && position < 97) axis.append(createShape("text", { x, y: 16 }, label));
  }
  return axis;
}
