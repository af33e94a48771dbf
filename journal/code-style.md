# Code style

## Problem

The design review found side effects in `if` headers, assignments of many values, positional struct literals and very long lines.
Before the change, 967 of 139,000 lines exceeded 140 columns and 187 exceeded 160. Several names were metaphors (`rival`,
`witness`, `storm`, `census`, `pilot`), and `site` had four meanings.

## What was done

A throwaway program on `go/types` rewrote the mechanical cases, and left each assignment with possible
dependencies between its operands to a manual edit.

- An assignment of three or more values is split. So is one of two values that calls different functions. Swaps and pairs of one kind
  (`start, end`) stay.
- An `if` header holds only a declaration, or an assignment of `err`.
- A struct literal of four or more fields names them. A row of a test table does so from six.
- A line has at most 140 columns, with tabs of four.

## Evidence that nothing changed

Between the builds before and after, the model of a 60-host workload (seed 77), its 187 answers and two simulated workloads (seed 5)
are equal byte for byte. The user time of those queries, in 20 alternating runs on a shared machine, had a median of 2.75 s
(2.38 to 3.04) before and 2.80 s (2.50 to 3.00) after, which that spread does not resolve. The compiler inlines the same functions,
except for one error check of the search index that now formats an offset. `varint.Reader` keeps the offset of a failure by
truncating its input, which raises the inlining cost of `ReadSigned` from 76 to 79 of 80.

## Rejected

- Renaming the variable `site` to `deployment` would shadow the package of its type. The other types of that name were renamed instead,
  apart from `stitch.Site` and `httpapi.Site`, which do describe the deployment.
- Splitting the eight-value copy in the segment decoder's `readNumbers`, which is unrolled for speed.
- `deadcode` reports nothing. A search for unreferenced methods and unread fields found four methods and two fields. Most matches of a
  line-based duplicate search are import lists and tables of constants.
