// The text of the model's rules, as `kilntrace model show` prints it.

import { createElement } from "./dom.js";

/**
 * Returns the lines of the rule that a step names, and the index of that step's line, or -1.
 * @param {Record<string, string> | undefined} rules by "Class/Trigger"
 * @param {string} name "Class/Trigger" or "Class/Trigger/N"
 */
function findRule(rules, name) {
  const [, handler, number] = /^(.*?)(?:\/(\d+))?$/.exec(name) ?? [];
  const lines = rules && Object.hasOwn(rules, handler) ? rules[handler].trim().split("\n") : [];
  return { lines, index: number ? lines.findIndex((line) => line.trimStart().startsWith(`${number}. `)) : -1 };
}

/**
 * Returns what one step of a rule does, such as "call CheckRoute to Interlocking", or undefined.
 * @param {Record<string, string> | undefined} rules
 * @param {string} name
 */
export function describeRuleStep(rules, name) {
  const { lines, index } = findRule(rules, name);
  return lines[index]?.replace(/^\s*\d+\. /, "");
}

/**
 * Returns the whole rule, with the line of the named step marked.
 * @param {Record<string, string> | undefined} rules
 * @param {string} name
 */
export function createRuleText(rules, name) {
  const { lines, index } = findRule(rules, name);
  const children = lines.map((line, position) => createElement(position === index ? "mark" : "span", {}, line));
  return lines.length > 0 && createElement("pre", { class: "rule" }, ...children);
}
