# An old gRPC connection to a moved server lost its calls

**Found by** an independent tester (a model) of the inputs (`inputs-old-grpc-connection-loses-its-calls`). It is a regression of `isOtherService`.

**How it showed.** A server on port 50051 had moved to an unlisted host, and its client used port 20000. Without the handshake, answers were partial and had none of the 40 calls.

**Cause.** `grpc.JudgeSender` read only the first byte of a header block. It missed literal fields, a table size update, another order of the fields, padding and priorities.

**Fix.** It decodes the block, and looks for the method POST or any status. `TestSenderIsJudgedInAnyEncodingOfAHeaderBlock` failed before, and the case holds.

**Cost.** None on a connection whose ports or listeners decide the roles.
