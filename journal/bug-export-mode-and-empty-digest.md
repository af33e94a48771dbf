# Bug 9.2: an export stays world-readable, and an empty digest switches verification off

**Found by** an independent tester (a model) of the part clients.

**How it showed.** An export over a file of mode 0644 kept that mode. `verify --sha256 ""` and `epoch remov` exited 0.

**Cause.** `renameio.WriteFile` and `os.WriteFile` keep the mode of an existing file. An empty flag was taken for an absent one. A command group without a function prints its help for any argument.

**Fix.** `fileutil.WritePrivate` writes exports and credentials. `cli.RejectEmpty` makes an empty digest or filter a usage error. `cli.Execute` gives every command group the check of its arguments.

**Tests.** `TestReplacedFileIsPrivate` and `TestInvestigation` failed before the fix.

**Cost.** A script that passes an empty filter now gets exit status 2.
