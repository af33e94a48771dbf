# Holding the recorded inputs of answers

**Problem** (`held-lock`; [earlier attempts](bug-hold-margin.md)). The client guessed what a hold needs from the steps of one query for failures. That missed searches that found nothing, common packets of two hosts,
traces without a failure, refused queries, later imports, and every hold made over HTTP.

| Option | Result |
|---|---|
| Always hold the engine's reach | Rejected earlier: about 800 GB for each 2 h at 600 hosts. |
| Record the reads within the request | Not built: it fails for a large or future range, and under overload. |
| Hold the reach at once, and narrow it in the background | Chosen. A slow or failed recording costs disk space, never data. |

The recording needs no hook in the engine. A new engine has an empty cache, reads each packet from its source, and asks its `History` for the version of each stored record's inputs. One wrapper sees both. A refused window is halved.

**Tests.** `TestHoldKeepsTheInputsOfItsAnswers` compares an answer before and after expiry, under the reach and under the recorded inputs. `TestDefaultHoldIncludesTheAcquisitionOfAnyLock` replaces the tests with canned answers.

**Limits.** The time of a recording at full load was not measured, and a new leader starts it again. A trace that extends over 2.5 h beyond its hold is protected only once it is recorded.
