# `init` kept an empty credentials file and exited 0

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After a full disk, a second `init` left a host's file with 0 bytes. `init` also accepted the key of another authority.

**Cause.** Files were written in place, and only their existence was tested.

**Fix.** Files are replaced atomically, and an empty one counts as absent. `init` refuses an authority key that does not belong to
`ca.pem`, and creates no second authority beside existing credentials.

**Test.** `TestInitializeReplacesAnEmptyFileAndRefusesAnotherAuthority`.
