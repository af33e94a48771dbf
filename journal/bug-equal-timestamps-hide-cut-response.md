# With coarse timestamps, a response that its server cut was a success

**Found by** an independent tester (a model) of the clients and connectors (`equal-timestamps-make-cut-response-a-success`). It was a regression against `170a731`.

**How it showed.** A server closed within a 200 response, and the caller's FIN had the same millisecond. The complete answer had an `Ok` reply.

**Cause.** `findCuttingClose` (`decode/http_abort.go`) took a tie for the caller closing first.

**Fix.** A close that acknowledges the server's FIN follows it, whatever its time.

**Test.** `TestCallerCloseWithTheTimestampOfTheServersHidesNoCutResponse` failed before. The case and its control hold.
