// Parsing and formatting of times, numbers and fields.

/** @import { FieldHolder } from "../types.js" */

/**
 * Parses JSON, and keeps each integer above 2^53 as its decimal text.
 * @param {string} text
 */
export function parseJSON(text) {
  /** @type {(key: string, value: unknown, context?: { source?: string }) => unknown} */
  const reviveValue = (_key, value, context) =>
    Number.isInteger(value) && !Number.isSafeInteger(value) ? (context?.source ?? `≈${value}`) : value;
  return JSON.parse(text, reviveValue);
}

/**
 * Converts a time of the API to Unix nanoseconds.
 * @param {string} time
 */
export function parseTime(time) {
  return BigInt(Date.parse(`${time.slice(0, 19)}Z`)) * 1_000_000n + BigInt(time.slice(20, 29));
}

/**
 * Returns the nanoseconds from start to end.
 * @param {string} start
 * @param {string} end
 */
export function measureDuration(start, end) {
  return Number(parseTime(end) - parseTime(start));
}

/**
 * @param {string} time
 * @param {number} nanoseconds
 */
export function addDuration(time, nanoseconds) {
  const sum = parseTime(time) + BigInt(Math.round(nanoseconds));
  const seconds = new Date(Number(sum / 1_000_000n)).toISOString().slice(0, 19);
  return `${seconds}.${String(sum % 1_000_000_000n).padStart(9, "0")}Z`;
}

/** @type {Map<string, Intl.DateTimeFormat>} */
const offsetFormats = new Map();

/**
 * Returns the offset of timeZone from UTC at time, such as "+01:00".
 * @param {string} time
 * @param {string} timeZone
 */
export function formatOffset(time, timeZone) {
  const format = offsetFormats.get(timeZone) ?? new Intl.DateTimeFormat("en", { timeZone, timeZoneName: "longOffset" });
  offsetFormats.set(timeZone, format);
  return /[+-]\d\d:\d\d/.exec(format.format(new Date(`${time.slice(0, 19)}Z`)))?.[0] ?? "+00:00";
}

/**
 * Returns the date and the time of day in timeZone, such as "2027-01-08 03:12:00.250".
 * @param {string} time
 * @param {string} timeZone
 * @param {number} fractionDigits
 */
export function formatTime(time, timeZone, fractionDigits = 3) {
  const offsetMilliseconds = -Date.parse(`1970-01-01T00:00:00${formatOffset(time, timeZone)}`);
  const wallTime = addDuration(time, offsetMilliseconds * 1e6).replace("T", " ");
  return wallTime.slice(0, fractionDigits > 0 ? 20 + fractionDigits : 19);
}

/** @type {[number, string][]} */
const durationUnits = [
  [3600e9, "h"],
  [60e9, "min"],
  [1e9, "s"],
  [1e6, "ms"],
  [1e3, "µs"],
];

/** @param {number} nanoseconds */
export function formatDuration(nanoseconds) {
  const [length, unit] = durationUnits.find((entry) => Math.abs(nanoseconds) >= entry[0]) ?? [1, "ns"];
  return `${Number((nanoseconds / length).toPrecision(4))} ${unit}`;
}

/**
 * Rounds down, so that only certainty reads 100%.
 * @param {number} confidence
 */
export function formatConfidence(confidence) {
  return `${Math.floor(confidence * 1000 + 1e-9) / 10}%`;
}

/** @param {number} count */
export function formatNumber(count) {
  return count.toLocaleString("en");
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * Makes control characters and bidirectional overrides visible.
 * @param {FieldHolder} message
 * @param {string} field
 */
export function formatValue(message, field) {
  const value = String(message.fields?.[field]).replace(
    /\p{C}/gu,
    (text) => `\\u{${text.codePointAt(0)?.toString(16)}}`,
  );
  const names = message.value_names ?? {};
  return Object.hasOwn(names, field) ? `${names[field]}(${value})` : value;
}

/** @param {FieldHolder} message */
export function formatFields(message) {
  return Object.keys(message.fields ?? {})
    .map((field) => `${field}=${formatValue(message, field)}`)
    .join(" ");
}

/**
 * Returns time as a trace id starts with it.
 * @param {string} time
 */
export function formatHexTime(time) {
  return parseTime(time).toString(16).padStart(16, "0");
}
