// The heading of a trace: the cause of the failure that was asked about, and what else it may be.

/** @import { Candidate, Link, Placement, Reference, TraceNode, TraceTree, TraceViewOptions } from "../types.js" */
/** @import { Child } from "./dom.js" */
import { createBlock, createElement, createSpan } from "./dom.js";
import {
  addDuration,
  formatConfidence,
  formatCount,
  formatDuration,
  formatFields,
  formatNumber,
  formatTime,
  formatValue,
  measureDuration,
} from "./format.js";
import { createTiming } from "./trace-timing.js";
import { findSharedOrigin, findUnsent, formatType, labelSymbols, uncertainBelow } from "./trace-tree.js";

/** @type {Record<string, string>} */
const outcomeDescriptions = {
  timeout: "timed out",
  unanswered: "was not answered within the model's maximum activation time",
  aborted: "was ended without a reply",
  connection_refused: "was not sent: the connection was refused",
  connection_timeout: "was not sent: the connection attempt was never answered",
  host_unreachable: "was rejected: its host or port was unreachable",
};

/** @param {Omit<Reference, "label">} message */
function describeMessage(message) {
  const outcome = message.outcome && (outcomeDescriptions[message.outcome] ?? message.outcome);
  return [message.type, formatFields(message), outcome].filter(Boolean).join(" ");
}

/** @param {Omit<Reference, "label">} message */
function describeEndpoints({ from, from_host, to, to_host }) {
  return from_host === to_host ? `${from} → ${to} on ${to_host}` : `${from} on ${from_host} → ${to} on ${to_host}`;
}

/**
 * @param {TraceNode} node
 * @returns {Reference}
 */
function getReference(node) {
  const { id, step, label, from, to } = node;
  const hosts = { from_host: from.host || "?", to_host: to.host || "?" };
  return { type: formatType(node), from: from.component, to: to.component, ...hosts, ...step, step: id, label };
}

/** @param {TraceNode | undefined} node */
function describeDelivery(node) {
  if (findUnsent(node)) return " was not sent";
  if (node?.step?.delivery === "not_delivered") return "; the network did not deliver it";
  const lacksReply = node?.children.some(({ step }) => step?.kind === "reply" && step.delivery === "not_delivered");
  return lacksReply ? "; the network did not deliver its reply" : "";
}

/** @param {string} label */
function createLabelBadge(label) {
  return createSpan(`badge ${label}`, `${labelSymbols[label] ?? "?"} ${label}`);
}

/** @param {number} confidence */
function createConfidenceBadge(confidence) {
  const className = confidence < uncertainBelow ? "badge warning" : "badge";
  return createSpan(className, `confidence ${formatConfidence(confidence)}`);
}

/** Builds the parts of a summary that lead to a step or to another trace. */
export class References {
  #options;
  #onSelect;

  /**
   * @param {TraceViewOptions} options
   * @param {(id: string) => void} onSelect
   */
  constructor(options, onSelect) {
    this.#options = options;
    this.#onSelect = onSelect;
  }

  /**
   * @param {{ step?: string, trace?: string }} target
   * @param {string} text
   */
  createLink({ step, trace }, text) {
    if (step) return createElement("button", { class: "link", click: () => this.#onSelect(step) }, text);
    if (!trace) return text;
    const href = this.#options.buildTraceLink?.(trace);
    return href ? createElement("a", { href }, text) : createSpan("", text, " ", createElement("code", {}, trace));
  }

  /** @param {Candidate} candidate */
  createCandidate(candidate) {
    const location = candidate.step ? "" : candidate.trace ? ", in another trace" : ", not in the diagram";
    return createBlock(
      "candidate",
      createElement("b", {}, formatConfidence(candidate.probability)),
      this.createLink(candidate, describeMessage(candidate)),
      createSpan("muted", `${describeEndpoints(candidate)} (${candidate.label}${location})`),
    );
  }

  /**
   * Returns the possible outcomes of node, and what blocked it.
   * @param {TraceNode | undefined} node
   */
  createOutcomeNotes(node) {
    const outcomes = node?.step?.outcome_candidates?.map(
      ({ outcome, confidence }) => `${outcome.replaceAll("_", " ")} ${formatConfidence(confidence)}`,
    );
    const notes = outcomes ? [`Possible outcomes: ${outcomes.join(", ")}`] : [];
    const blocked = (node?.step ?? findUnsent(node))?.blocked;
    if (blocked) {
      const { timeZone } = this.#options;
      const subject = [blocked.component, blocked.host].filter(Boolean).join(" on ");
      const end = blocked.end ? ` to ${formatTime(blocked.end, timeZone)}` : "";
      const reason = blocked.reason.replaceAll("_", " ");
      notes.push(`Blocked by ${subject} (${reason}) from ${formatTime(blocked.start, timeZone)}${end}`);
    }
    return notes.map((note) => createBlock("reason", note));
  }

  /** @param {Link} link */
  createReason(link) {
    return createBlock(
      "reason",
      createSpan("", ...this.#describeLink(link)),
      createElement("span", { class: "badge inferred", title: link.rule }, `${labelSymbols.inferred} inferred`),
      link.target && createConfidenceBadge(link.confidence),
      ...(link.missing ?? []).map((range) =>
        createSpan(
          "badge warning",
          `${range.host} lacks ${formatDuration(measureDuration(range.start, range.end))} in between`,
        ),
      ),
    );
  }

  /**
   * @param {Link} link
   * @returns {Child[]}
   */
  #describeLink({ relation, target, request, host, key_field, duration_ns }) {
    const age = formatDuration(duration_ns ?? 0);
    const action = relation === "held_by" ? "took this lock" : "opened this breaker";
    if (!target) return [`No request that ${action} is in the preceding ${age} of ${host}`];
    const since = target.send_time && `${formatTime(target.send_time, this.#options.timeZone)} (${age} earlier)`;
    const message = this.createLink(target, `${target.type} ${formatFields(target)}`.trim());
    const duration = duration_ns ? ` for ${formatDuration(duration_ns)}` : "";
    const other = request && this.createLink(request, `${describeMessage(request)} from ${request.from}`);
    switch (relation) {
      case "held_by": {
        const hasKey = key_field && target.fields?.[key_field] !== undefined;
        const lock = hasKey ? `${key_field}=${formatValue(target, key_field)}` : `The lock of ${target.to}`;
        return [`${lock} has been held since ${since} by `, other];
      }
      case "opened_by":
        return [
          "The breaker opened after ",
          this.createLink(target, describeMessage(target)),
          `, sent at ${since} for `,
          other,
        ];
      case "queued_behind":
        return [`${target.to} was still handling `, message, ` since ${since} for `, other];
      case "shared_call":
        return ["This request waited for a call of ", other];
      case "waiting_for":
        return [`${target.from} on ${host} waited${duration} for the reply to `, message, ` from ${target.to}`];
      case "stall": {
        const subject =
          target.to_host === host ? `${target.to} on ${host} received ` : `${target.from} on ${host} sent `;
        return [subject, message, `, and then sent nothing for this request${duration}`];
      }
      default:
        return [`${relation} `, message];
    }
  }
}

/**
 * Returns the prefix, the subject and the confidence of the headline.
 * @param {TraceTree} tree
 * @param {boolean} [isPartial]
 * @returns {[string, Reference, number | undefined]}
 */
function getHeadline(tree, isPartial) {
  const { trace, nodes, failure, cause } = tree;
  if (!failure?.step && isPartial) return ["No failure can be confirmed", getReference(nodes[0]), undefined];
  if (!failure?.step) return ["No failure", getReference(nodes[0]), trace.confidence];
  if (!cause) return ["No reply in the data", getReference(failure), undefined];
  const prefix = failure.step.recovered ? "Recovered by a retry" : "Cause";
  const shared = findSharedOrigin(tree, failure.step);
  return shared ? [prefix, shared, shared.probability] : [prefix, getReference(cause), failure.step.cause_confidence];
}

/**
 * @param {TraceTree} tree
 * @param {string} timeZone
 */
function createFacts({ trace, nodes, nodesByID, failure, cause, duration }, timeZone) {
  const observedCount = trace.steps.filter((step) => step.label === "observed").length;
  const hosts = new Set(trace.steps.flatMap((step) => [step.from_host, step.to_host]));
  const lossHosts = [...new Set(trace.possible_loss?.map((loss) => loss.host))];
  const facts = [
    failure && cause && failure !== cause && `Explains ${formatType(failure)} from ${failure.from.component}`,
    `${formatType(nodes[0])} at ${formatTime(addDuration(trace.steps[0].send_time, -(nodesByID.get(trace.steps[0].id)?.time ?? 0)), timeZone)} ${timeZone}`,
    formatDuration(duration),
    formatCount(hosts.size, "host"),
    `${formatNumber(observedCount)} observed and ${formatCount(trace.steps.length - observedCount, "inferred step")}`,
    `whole trace ${formatConfidence(trace.confidence)}`,
  ];
  const lossText = ` · possible tap loss on ${formatCount(lossHosts.length, "host")}`;
  return createBlock(
    "muted",
    facts.filter(Boolean).join(" · "),
    lossHosts.length > 0 && createElement("span", { title: lossHosts.join(", ") }, lossText),
  );
}

/**
 * Returns one line for each observation that the model does not explain.
 * @param {TraceTree["trace"]} trace
 */
function createMismatches({ model_mismatches = [], unexplained_delays = [] }) {
  const lines = [
    ...model_mismatches.map(({ host, component, detail }) => [
      "model mismatch",
      `${component ? `${component} on ` : ""}${host}: ${detail}`,
    ]),
    ...unexplained_delays.map(({ host, duration_ns, components }) => [
      "unexplained delay",
      `at least ${formatDuration(duration_ns)} on ${host}, in any of ${components.join(", ")}`,
    ]),
  ];
  return lines.map(([label, text]) => createBlock("reason", createSpan("badge warning", label), text));
}

/**
 * Returns one line for each switch, and one for the other components that share a primary and a present host.
 * @param {Placement[]} placements
 * @param {string} timeZone
 */
function createPlacements(placements, timeZone) {
  const groups = Map.groupBy(placements, (placement) =>
    placement.switch ? placement : JSON.stringify({ ...placement, component: "" }),
  );
  return [...groups.values()].map((group) => {
    const { host, primary_host, declared, possible, switch: change } = group[0];
    const components = group.map((placement) => placement.component).join(", ");
    const [start, end] = change ? [change.start, change.end].map((time) => formatTime(time, timeZone).slice(11)) : [];
    const verb = possible ? "may have run" : "ran";
    const text = change
      ? `${components} moved from ${change.from_host} to ${host} between ${start} and ${end}`
      : `${components} ${verb} on ${host}; ${group.length > 1 ? "their" : "its"} primary host is ${primary_host}`;
    const badge = createSpan("badge warning", declared ? "failover" : "moved");
    return createBlock("reason", badge, text, !declared && `; the deployment does not list ${host} as a standby`);
  });
}

/**
 * @param {TraceTree} tree
 * @param {References} references
 * @param {TraceViewOptions} options
 */
export function createTraceSummary(tree, references, { timeZone, actions, isPartial }) {
  const [prefix, subject, confidence] = getHeadline(tree, isPartial);
  const candidates = tree.failure?.step?.cause_candidates ?? [];
  const headline = createElement(
    "h1",
    {},
    createSpan("prefix", prefix),
    describeMessage(subject) + describeDelivery(tree.nodesByID.get(subject.step ?? "")),
    createSpan("endpoints", describeEndpoints(subject)),
    createLabelBadge(subject.label),
    confidence === undefined ? createSpan("badge warning", "outcome unknown") : createConfidenceBadge(confidence),
  );
  const text = createBlock(
    "summary-text",
    headline,
    ...references.createOutcomeNotes(tree.cause ?? tree.failure),
    ...(tree.cause?.step?.links ?? []).map((link) => references.createReason(link)),
    ...(candidates.length > 1 ? candidates.map((candidate) => references.createCandidate(candidate)) : []),
    ...createPlacements(tree.trace.placements ?? [], timeZone),
    ...createMismatches(tree.trace),
    createTiming(tree, references, createFacts(tree, timeZone)),
  );
  return createBlock(tree.failure ? "trace-summary has-cause" : "trace-summary", text, actions);
}
