# Violations on the seeds 120001 to 120008 (open)

**Found by** the measurement for docs/accuracy.md at `1760aab2`, in 3 of 624 workloads. `9cb19daf` has as many in each. No cause was sought, and no test shows them yet.

| options of `kilnsim accuracy` | violation |
|---|---|
| `--scenarios failover --applications signalling --seeds 120003 --hosts 18 --queries 100` | `loss_not_reported`: one CheckSection lacks the gap of its lost reply, in queries 70, 82 and 84. |
| `--scenarios failover --applications random --seeds 120002 --hosts 18 --queries 100` | `message_in_two_traces`: one trace of query 60 has a datagram to a service address twice. |
| `--scenarios storm --applications random --seeds 120008 --hosts 30` | `selected_absent`: the answer to query 110 lacks its failure. |
