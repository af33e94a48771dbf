# An answer named stored time as `undecided`

**Found by** the fault checker, at seed 92032: a clock 2.5 s ahead, and a paused mirror.

**How it showed.** Partial answers named an acknowledged tile with the reason `undecided`, which no document lists.

**Cause.** That reason marks, within `observe`, a tile whose diagnosis awaits other coverage. An observation removes it, but the searches for transmissions, delayed messages and lost replies returned it, and the
explanation of an absence removed it from only a part of its result.

**Fix.** All four omit it. They still name the awaited coverage.

**Test.** `TestSkewedAnswerNamesNoInternalReason` failed before.
