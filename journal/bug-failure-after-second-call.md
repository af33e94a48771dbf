# A refusal after a cache miss or a rollback was stated as its own origin

**Found by** an independent tester (a model) of the fixes of part 7. It was a regression of the fix of bug 7.3.

**How it showed.** A handler made a second call in the case of a failed one, and refused in a case of the second. The refusal, or the
rollback's own failure, was the cause at 0.9998.

**Cause.** Any such second call counted as a fallback, whose failure replaces the first as the cause.

**Fix.** It is a fallback only if the refusal lies in a case for its failures, and some success avoids a refusal.

**Test.** `TestRefusalInACaseOfACallThatIsNoFallbackKeepsItsCause`.
