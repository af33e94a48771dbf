# JSON in UTF-16 without a byte order mark hid a failure

Found by an independent tester (a model) of decoding: `decoding-utf16-json-hides-failure`. Four refusals were successes in a complete answer, or the answer was partial for "not valid JSON".

**Cause.** Valid UTF-8 overruled the declared charset, and ASCII in UTF-16, UTF-32 or ISO-2022-JP is valid UTF-8.

**Fix.** Content with a NUL or ESC byte, which JSON in UTF-8 cannot hold, follows its declaration. Trusting every declaration instead would break UTF-8 under the default `ISO-8859-1`, which a test requires.
The name `utf-16` means big-endian without a mark, but .NET sends little-endian under it, so the first byte gives the order. A character that the input cuts is left out, so that the rest of the body is awaited.

**Test.** Five rows of `TestJSONFieldsAreReadInAnyDeclaredEncoding` failed before. The case holds.

**Cost.** Two more byte searches for each JSON body; not measured. **Left.** A `br` or `zstd` body with a type other than JSON has no fields, and no cause.
