# The cost of the caller's run as a witness

**Problem.** A healthy cluster of 120 hosts spent 11% of its CPU time in the search index's lookups of lost replies, and 7% in restoring tiles for them. A callee's entry asks the
caller's run how long it has waited. Assembling that run looked up the same reply again, and weighed each hole against all open calls of 2.5 s, on a host that another collector owns.

| option | share of lookups; of restoring (one profile each, seed 4410) |
|---|---|
| Before | 11%; 7% |
| A cache three times as large | 11%. The tiles were never in it. |
| The callee's entry accepts a probable loss without the witness | 9%; 7%. The cost moved into the assembly of the callee's own run. Undone. |
| The same for every lookup of an entry | Not built. `search` could then state another origin than `explain`. |
| The assumed loss is the first hole that can hold the reply, without the account | 5%; 2%. Chosen. The witness had assumed that anyway. |
