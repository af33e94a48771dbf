# Fault seed 53504 failed through its oracle

Found as `missing-reason`, and traced by an independent tester (a model) of the known issues: `known-lost-spool-reason-differs`. An agent lost its spool after a single collector had stored a later segment,
and all collectors restarted. The hole below that watermark is `unavailable`; the oracle called every undelivered range `not_flushed`. There were 42 violations, and those that were read differed only in that.

The product is right: no report says that the agent still has that time, and `not_flushed` would advise a repetition of the query. The oracle was wrong.

The oracle cannot derive the reason from the agents' history alone, since it depends on whether a collector remembers the agent's report. Calling every hole below a watermark `unavailable` would be wrong
where one does. The audit now records the missing ranges of its read, and the oracle takes `unavailable` from it only for a finished segment that was never acknowledged, that no collector holds, and that a
stored segment of its epoch follows. Final answers must still have the oracle's exact bytes, and so agree with that read. The comparisons during a schedule are unchanged.

`TestOnlyAnOvertakenHoleOfALostSpoolIsUnavailable` shows the bounds. The seed passes. This changes a checker, so it needs a second reader.
