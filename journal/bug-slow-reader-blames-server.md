# A caller that reads late makes its healthy callee `slow`

**Found by** an independent tester (a model) of the fixes. It is open, under `incident-hosts`, and no fix has been tried.

**How it shows.** A server starts a response of 50 kB after 2 ms. The gateway, with a small receive buffer, reads it 500 ms later, and stops waiting at 300 ms. The only incident is the server, `slow` at 0.983. `9cb19daf` gives the same.

**Cause, not traced.** Each symptom ends 3 ms after its start, with the header, so the delay is that of the body. It probably counts against its sender even while the receiver's window is closed.

**Test.** `tests/cases/batch-slow-reader-blames-server`, as an allowed failure.
