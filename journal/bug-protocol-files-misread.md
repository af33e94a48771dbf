# .proto files and YAML booleans were misread

Independent testers (models) of field use and clients found these. Each case and its control hold after the fix. The tests are in
`internal/model/protocol/proto_files_test.go`, and failed before it.

## `field-second-proto-file-of-one-name-dropped`, `field-listed-proto-import-compiled-twice`

Of `../fleet/service.proto` and `../rail/service.proto` the second was silently not read, so its calls were `unknown`. Listing a file that
another imports gave `symbol already defined`. The cause is one: a compiler identifies a file by its name, and one compilation gave two
files one name, or one file two names.

No choice of names solves both, since two services can each import their own `types.proto`. So each listed file is compiled alone. Its
imports are searched in `import_paths`, beside protocol.yaml, and then in its own directory before those of the other files. The single compilation had also rejected duplicate symbols, and schemas are keyed by
full name, so two different messages `Train` would have shared a schema. A service in two files, or a used message with two
definitions, therefore remains an error.

An independent tester (a model) found two regressions of the first fix. It searched the import paths that contain the listed file first,
against protoc's order, so fields got the names of a shadowed file (`inputs-proto-import-order-ignored`); the given order holds again. And it
compiled a shared import for each listed file, which took 13 s and 963 MiB for 150 files (`inputs-many-proto-files-build-slowly`). A
compiled import is now reused wherever it and its own imports resolve to the same files: 1.1 s and 49 MiB, against the release's 0.4 s.

## `clients-yaml-boolean-hides-json-failure`

`failure_values: [False]` was kept as the text `False`, which the JSON value `false` never equals, so refusals were successes at
confidence 1. Replacing the text would break a site whose field is the JSON string `"False"`, which worked. So loading protocol.yaml adds
the JSON spelling to the failure values of a `json` field, and keeps the original. Stored models are unchanged and need a rebuild.
`--field result=False` still compares text exactly.
