# Integrating the work on outages

Three replacements in `observe` and two in the solver were written in parallel, and their combination did not pass the tests. It was first kept in the history by a merge without content (`a5b60aab` and the snapshots
beside it), and then restored whole and repaired.

| option | result |
|---|---|
| One large commit for each replacement | Nothing shipped. They shared the delta encoding and the journey tests, and waited for each other. |
| Restore all, and then commit small steps | Chosen. Apart from the golden answers, the restored tree failed eight tests. |

**Wrong guesses.** That the replacements were independent behind `wire.Observation`. That a machine for each codec would shrink the wire layer: it grew from 20,600 to about 22,000 lines, since
the call search and the losses of `observe` were not replaced.

**Failure events without a rule** (`04fb9763`) made every host that sends them search two earlier seconds for a timeout, and an unrelated answer turned `partial`. They now count as a symptom only beside other traffic.
