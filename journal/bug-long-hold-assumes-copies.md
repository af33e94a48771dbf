# A long hold assumed its copies

Found by reading the fix of bug 1.2.

- **How it showed.** `hold` listed neither lost time nor time with one copy if the stored time of its range exceeded a status window: 100 minutes at 600 hosts.
- **Cause.** It read no index then, and took everything below the watermarks for two copies.
- **Fix.** It counts the copies one status window at a time, and skips the time between epochs. What it has not begun after 3 s is listed as `not_searched`.
- **Test.** `TestHoldCountsCopiesOfStoredTimeBeyondTheStatusWindow`. No test reaches the 3 s.
- **Cost.** A long hold scans indexes for some seconds, and one that is too long exits 3 instead of 0. It is held either way.
