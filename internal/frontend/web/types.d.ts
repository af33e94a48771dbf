// The JSON documents of the HTTP API. Times are RFC 3339 in UTC with nine fractional digits.

/** An integer above 2^53 is a decimal string; see parseJSON. */
export type Fields = Record<string, number | string>;

export interface Missing {
  host: string;
  start: string;
  end: string;
  reason: string;
}

export interface Answer {
  model_version: string;
  status: string;
  reason?: string;
  missing: Missing[];
  traces: Trace[];
}

export interface Trace {
  id: string;
  confidence: number;
  cause?: { step: string; path: string[]; confidence: number };
  steps: Step[];
  gaps: Gap[];
  possible_loss?: { host: string; start: string; end: string }[];
  clocks: { host: string; offset_ns: number; uncertainty_ns: number }[];
}

export interface Message {
  kind: string;
  type: string;
  from: string;
  to: string;
  fields?: Fields;
  value_names?: Record<string, string>;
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
  confidence: number;
  failure?: boolean;
  outcome?: string;
  cause?: string;
  delivery?: string;
  wire?: Wire;
  evidence?: { host: string; direction: string; capture_time: string; filter?: string }[];
  alternatives?: { rule: string; type?: string; from?: string; wire?: Wire; confidence: number }[];
}

export interface Wire {
  transport: string;
  source: string;
  destination: string;
  sequence: number | string;
}

export interface Gap {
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
  captured_hosts: string[];
  components: string[];
  types: string[];
}

export interface Finding extends Message {
  trace?: string;
  time: string;
  host: string;
  duration_ns?: number;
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

export interface SearchResult {
  model_version: string;
  status: string;
  start: string;
  end: string;
  missing: Missing[];
  total: number;
  histogram: Histogram;
  types: { kind: string; type: string; count: number }[];
  components: { component: string; count: number }[];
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
  parent?: TraceNode;
  children: TraceNode[];
  depth: number;
  descendantCount: number;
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
  cause?: TraceNode;
  duration: number;
}

export interface TraceViewOptions {
  timeZone: string;
  /** Initial state: step, scope, order and observed; or at, a capture time whose step to select. */
  parameters: URLSearchParams;
  onStateChange?: (state: Record<string, string>) => void;
  /** Returns the link to the timeline around a step, optionally for one of its fields. */
  buildTimelineLink?: (step: Step, field?: string) => string;
}

/** A page's content, and the parameters that pin a shared link to what it shows. */
export interface Page {
  title: string;
  content: (Node | false)[];
  pinnedParameters?: Record<string, string>;
}
