// Links. The fragment holds the whole state of a page, as "#/PAGE?PARAMETERS".

export const windowParameters = ["start", "end", "around", "radius", "since"];

export function getRoute() {
  const url = new URL(location.hash.slice(1), "route://page/");
  const fields = url.searchParams.getAll("field"); // the API repeats the parameter, and the form has one input
  if (fields.length > 1) url.searchParams.set("field", fields.join(" "));
  return { page: url.pathname.slice(1) || "incidents", parameters: url.searchParams };
}

/** Returns the zone of typed and displayed times. */
export function getTimeZone() {
  return getRoute().parameters.get("timezone") ?? Intl.DateTimeFormat().resolvedOptions().timeZone;
}

/**
 * Returns the current parameters with changes applied. An empty value removes a parameter.
 * @param {Record<string, string>} changes
 * @param {string[]} [keptNames] the current parameters to keep, beside the time zone; by default, all
 */
export function mergeParameters(changes, keptNames) {
  const kept = [...getRoute().parameters].filter(
    ([name]) => !keptNames || name === "timezone" || keptNames.includes(name),
  );
  return new URLSearchParams(Object.entries({ ...Object.fromEntries(kept), ...changes }).filter(([, value]) => value));
}

/**
 * @param {string} page
 * @param {Record<string, string>} changes
 * @param {string[]} [keptNames] as in mergeParameters
 */
export function buildLink(page, changes, keptNames) {
  return `#/${page}?${mergeParameters(changes, keptNames)}`.replaceAll("%3A", ":");
}

/**
 * Returns the changes that replace the current time window by [start, end).
 * @param {string} start
 * @param {string} end
 */
export function replaceWindow(start, end) {
  return { ...Object.fromEntries(windowParameters.map((name) => [name, ""])), start, end };
}
