// Requests to the HTTP API.

import { parseJSON } from "./format.js";

/**
 * @param {string} path relative to /api/v1/
 * @param {URLSearchParams} parameters
 */
export function buildAPILink(path, parameters) {
  return `api/v1/${path}?${parameters}`;
}

/**
 * Returns the decoded response, or throws an Error that holds the server's message.
 * @param {string} path
 * @param {URLSearchParams} parameters
 * @param {AbortSignal} signal
 */
export async function fetchJSON(path, parameters, signal) {
  const response = await fetch(buildAPILink(path, parameters), { signal });
  const text = await response.text();
  const body = response.headers.get("Content-Type")?.includes("json") ? parseJSON(text) : { error: text };
  if (!response.ok || body.status === "refused") {
    throw new Error(body.error || body.reason || `HTTP status ${response.status}`);
  }
  return body;
}
