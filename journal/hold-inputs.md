# Holding the recorded inputs of answers

**Problem** (`held-lock`; [earlier attempts](bug-hold-margin.md)). The client guessed what a hold needs from the steps of one query for failures. That missed searches that found nothing, common packets of two hosts,
traces without a failure, refused queries, later imports, and every hold made over HTTP.

| Option | Result |
|---|---|
| Always hold the engine's reach | Rejected earlier: about 800 GB for each 2 h at 600 hosts. |
| Record the reads within the request | Not built: it fails for a large or future range, and under overload. |
| Hold the reach at once, and narrow it in the background | Chosen. A slow or failed recording costs disk space, never data. |

The recording needs no hook in the engine. A new engine has an empty cache, reads each packet from its source, and asks its `History` for the version of each stored record's inputs. One wrapper sees both. A refused window is halved.

**A wrong default.** The first version (de2e586d) gave inputs to every hold, also over HTTP, whose documentation says "exactly". Two tests that follow it failed: the provisional reach of a hold 8 minutes later kept
a host from retiring, and the fault schedule `expiry` (seed 89100) was served the seconds beside its hold. A request now asks with `"inputs": {}`, as `kilntrace hold` does; both tests pass unchanged, and `extended_start` is back. The field
is in the body because an earlier release refuses unknown fields but ignores unknown parameters: no client gets less than it asked for without an error, and the command then holds the whole reach.

**Tests.** `TestHoldKeepsTheInputsOfItsAnswers` compares an answer before and after expiry, under the reach and under the recorded inputs. `TestDefaultHoldIncludesTheAcquisitionOfAnyLock` replaces the tests with canned answers.

`TestRecordedInputsReproduceTheAnswersOfAnOutage` does the same for blocked flows, late replies and messages in one tap, and verifies a bundle of each answer. Seeds 0 to 199 passed without a change to the recording; four run in CI.

**Limits.** The time of a recording at full load was not measured, and a new leader starts it again. A trace that extends over 2.5 h beyond its hold is protected only once it is recorded.
