// Requests to the HTTP API.

import { parseJSON } from "./format.js";

/** An error in the request itself, which a repetition would meet again. */
export class RequestError extends Error {}

/**
 * @param {string} path relative to /api/v1/
 * @param {URLSearchParams} parameters
 */
export function buildAPILink(path, parameters) {
  return `api/v1/${path}?${parameters}`;
}

/**
 * Returns the whole response, or throws an Error that holds the server's message.
 * @param {string} link
 * @param {AbortSignal} [signal]
 */
async function fetchWhole(link, signal) {
  let response, content;
  try {
    response = await fetch(link, { signal });
    content = await response.blob();
  } catch (cause) {
    throw new Error("The server did not answer, or the connection broke before the answer was complete.", { cause });
  }
  if (response.ok) return { headers: response.headers, content };
  const text = await content.text();
  const message = (content.type.includes("json") ? parseJSON(text).error : text) || `HTTP status ${response.status}`;
  throw response.status < 500 ? new RequestError(message) : new Error(message);
}

/**
 * Returns the decoded response. A refused answer is an error.
 * @param {string} path
 * @param {URLSearchParams} parameters
 * @param {AbortSignal} signal
 */
export async function fetchJSON(path, parameters, signal) {
  const { content } = await fetchWhole(buildAPILink(path, parameters), signal);
  const body = parseJSON(await content.text());
  if (body.status === "refused") throw new Error(body.reason);
  return body;
}

/** @param {string} link */
export async function fetchFile(link) {
  const { headers, content } = await fetchWhole(link);
  return { name: /filename="?([^";]+)/.exec(headers.get("Content-Disposition") ?? "")?.[1] ?? "trace.json", content };
}
