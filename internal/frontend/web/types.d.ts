// The JSON documents of the HTTP API. Times are RFC 3339 in UTC with nine fractional digits.

/** An integer above 2^53 is a decimal string; see parseJSON. */
export type Fields = Record<string, number | string>;

export interface Missing {
  host: string;
  start: string;
  end: string;
  reason: string;
  detail?: string;
}

export interface Answer {
  model_version: string;
  status: string;
  reason?: string;
  missing: Missing[];
  selected?: { trace: string; steps: string[] }[];
  traces: Trace[];
}

export interface Trace {
  id: string;
  confidence: number;
  cause?: { step: string; path: string[]; confidence: number; effect: string };
  steps: Step[];
  gaps: Gap[];
  possible_loss?: { host: string; start: string; end: string }[];
  timing?: Timing;
  placements?: Placement[];
  model_mismatches?: { host: string; component?: string; detail: string }[];
  unexplained_delays?: { host: string; duration_ns: number; components: string[] }[];
  clocks: { host: string; offset_ns: number; uncertainty_ns: number }[];
}

export interface Timing {
  duration_ns: number;
  parts?: {
    kind: string;
    step: string;
    duration_ns: number;
    usual_ns?: number;
    components?: string[];
    hosts: string[];
  }[];
  absent?: { parent: string; rule: string; type: string }[];
}

export interface Placement {
  component: string;
  host: string;
  primary_host: string;
  declared: boolean;
  possible?: boolean;
  switch?: { from_host: string; start: string; end: string };
}

export interface FieldHolder {
  fields?: Fields;
  value_names?: Record<string, string>;
}

export interface Message extends FieldHolder {
  kind: string;
  type: string;
  from: string;
  to: string;
}

export interface Reference extends Omit<Message, "kind"> {
  step?: string;
  trace?: string;
  label: string;
  from_host: string;
  to_host: string;
  send_time?: string;
  outcome?: string;
}

export interface Candidate extends Reference {
  probability: number;
}

export interface Link {
  relation: string;
  rule: string;
  confidence: number;
  target?: Reference;
  request?: Reference;
  host?: string;
  key_field?: string;
  missing?: Missing[];
  duration_ns?: number;
}

export interface Evidence {
  host: string;
  direction: string;
  capture_time: string;
  filter?: string;
}

export interface Alternative extends FieldHolder {
  rule: string;
  type?: string;
  from?: string;
  trace?: string;
  confidence: number;
}

export interface Step extends Message {
  id: string;
  parent: string | null;
  after: string[];
  label: string;
  rule: string;
  from_host: string;
  to_host: string;
  send_time: string;
  receive_time?: string;
  estimated_time?: string;
  confidence: number;
  failure?: boolean;
  outcome?: string;
  outcome_candidates?: { outcome: string; confidence: number }[];
  blocked?: Blocked;
  recovered?: boolean;
  unexpanded?: boolean;
  type_confidence?: number;
  opaque?: boolean;
  cause?: string;
  cause_confidence?: number;
  cause_candidates?: Candidate[];
  links?: Link[];
  abort?: { time: string; evidence: Evidence[] };
  delivery?: string;
  wire?: Wire;
  evidence?: Evidence[];
  alternatives?: Alternative[];
}

export interface Wire {
  transport: string;
  source: string;
  destination: string;
  sequence: number | string;
}

export interface Blocked {
  reason: string;
  host: string;
  component?: string;
  start: string;
  end?: string;
}

/** The optional properties are those of a message that was not sent. */
export interface Gap {
  type?: string;
  rule?: string;
  to_host?: string;
  confidence?: number;
  blocked?: Blocked;
  id: string;
  parent: string | null;
  step: string | null;
  reason: string;
  from: string;
  to: string;
  host: string;
  start: string;
  end: string;
}

export interface Site {
  model_version: string;
  start?: string;
  end?: string;
  earliest_start?: string;
  latest_end?: string;
  captured_hosts: string[];
  components: string[];
  types: string[];
}

export interface Finding extends Message {
  trace?: string;
  time: string;
  host: string;
  connection_error?: string;
  cause?: Cause & { label: string };
  duration_ns?: number;
}

export interface Cause {
  type: string;
  component: string;
  outcome: string;
  unresolved?: boolean;
}

export interface CauseCount extends Cause {
  count: number;
  first: string;
  last: string;
  example: string;
}

export interface Histogram {
  start: string;
  bucket_ns: number;
  counts: Record<string, number[]>;
}

export interface HostTraffic {
  host: string;
  message_count: number;
  hole_count: number;
  last_message?: string;
}

export interface Incident {
  id: string;
  kind: string;
  host?: string;
  hosts?: string[];
  components: string[];
  start: string;
  may_start_earlier?: boolean;
  end: string | null;
  failed_requests: number;
  confidence: number;
  evidence: string[];
  shared?: { field: string; value: string; value_name?: string; count: number }[];
  examples: string[];
  waiting_components?: string[];
  may_follow?: string[];
  affected_hosts?: string[];
  spread?: { class: string; start: string; end: string; failed_requests: number }[];
}

export interface IncidentList {
  model_version: string;
  start: string;
  end: string;
  missing: Missing[];
  incidents: Incident[];
}

export interface SearchResult {
  model_version: string;
  models?: { version: string; start: string; end: string }[];
  status: string;
  start: string;
  end: string;
  missing: Missing[];
  total: number;
  histogram: Histogram;
  types: { kind: string; type: string; count: number }[];
  components: { component: string; count: number }[];
  causes: CauseCount[];
  hosts: HostTraffic[];
  findings: Finding[];
  next_cursor?: string;
}

export interface Timeline {
  model_version: string;
  missing: Missing[];
  start: string;
  end: string;
  requests: { trace: string; steps: Step[] }[];
  possible_moves?: { start: string; end: string }[];
}

// The interface's own types.

/** A step, or a message that every tap missed. */
export interface TraceNode {
  id: string;
  label: string;
  step?: Step;
  /** For a step, the gaps that name it. For a lost message, its one gap. */
  gaps: Gap[];
  from: Lane;
  to: Lane;
  /** Corrected send time, in nanoseconds from the start of the trace. */
  time: number;
  receiveTime: number;
  parent?: TraceNode;
  children: TraceNode[];
  depth: number;
}

/** A component's column of the sequence diagram. */
export interface Lane {
  component: string;
  host: string;
}

export interface TraceTree {
  trace: Trace;
  /** In depth-first order. */
  nodes: TraceNode[];
  nodesByID: Map<string, TraceNode>;
  /** The step that was asked about, and its origin unless its outcome is unknown. */
  failure?: TraceNode;
  cause?: TraceNode;
  duration: number;
}

/** The shareable state of a trace view. The names and values are those of the link's parameters. */
export type ViewState = Record<
  "step" | "steps" | "scope" | "layout" | "order" | "zoom" | "observed" | "details" | "rows" | "top",
  string
>;

export interface TraceViewOptions {
  /** The answer lacks some coverage, so the trace may lack a failure. */
  isPartial?: boolean;
  timeZone: string;
  /** The initial ViewState. */
  parameters: URLSearchParams;
  /** The step that was asked about. */
  failureID?: string;
  /** The text of each rule, by "Class/Trigger". */
  rules?: Record<string, string>;
  /** Shown beside the headline. */
  actions?: HTMLElement;
  onStateChange?: (state: ViewState) => void;
  buildTraceLink?: (id: string) => string;
  /** Returns the link to the timeline around a step, optionally for one of its fields. */
  buildTimelineLink?: (step: Step, field?: string) => string;
}

/** A page's content, and the parameters that pin a shared link to what it shows. */
export interface Page {
  title: string;
  content: (Node | false)[];
  pinnedParameters?: Record<string, string>;
  /** Loads the page that replaces this preliminary one. */
  loadSuccessor?: () => Promise<Page>;
}
