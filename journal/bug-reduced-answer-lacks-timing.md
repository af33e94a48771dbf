# reduced-answer: a complete answer under overload lacked its timing

**Found by** `kilnsim faults` (seed 30406, `wrong-answer`), on cores that other programs also used.

**Cause.** An overloaded collector follows only the causes, and only `unexpanded` steps show that. No trace of such a query had a `timing`, so an answer without any unexpanded step looked whole and differed from that of the files.

**Fix.** A trace lacks its `timing` only if it has an unexpanded step. `TestCausesWithoutAnUnexpandedStepAreTheWholeAnswer` failed before; it compares all bytes, so it covers any other such difference.
