# A bundle of the previous release failed verification, and a repeated import was refused

**Found by** independent testers (models) of the fixes of exports and of the agent.

**How it showed.** `verify` called an intact bundle of solver revision 3 altered if it held a failed connection attempt. After one file was
imported by this release and then by the previous one, this release refused it too.

**Cause.** The check of observed steps, which only other revisions reach, wanted the packet to state the step's type; a SYN has none. The
import preferred the earlier release's id whenever the catalog listed it.

**Fix.** A connection attempt matches by its wire identity. The earlier id is used only if the present one is not listed, or if the collector is of that
release. An earlier agent still exits 2 on a file that this release has imported. The golden bundles of
revision 3 stay in the tests.

**Tests.** `TestBundlesOfTheThirdReleaseAreIntact`, `TestImportKeepsItsIDBesideThatOfAnEarlierRelease`.

## Steps that this release decodes differently (9.1)

**How it showed.** Of the bundles that 170a731 exports from the field inputs, 7 exited 1, as did one with a field that is not UTF-8. Six trace ids did not open.

**Cause.** Both required a message of today's decoder at that time. It now reads those packets as part of a body, a cut response or a repeated SYN.

**Fix.** `verify` decodes the step's packets again without their history, and without the close of their connection; the time, identity, type and fields must still match.
An id without a message selects the message with its identity, or the latest one before its segment on that flow, within the longest activation.

**Tests.** `TestBundlesOfTheThirdReleaseAreIntact` and `TestTraceIDsOfAnEarlierRevisionOpen` hold the inputs that the executable rejected before the fix.
`TestEachChangedStepOfAnEarlierRevisionIsAMismatch` edits each of their steps.

**A late RaSTA retransmission**, found by an independent tester (a model) of the operator's tools, failed both ways too: it now gives its sequence number to the first transmission.
`verify` also decodes the step's packet alone, and an id also matches a datagram of its time under an earlier number. The same tests failed on `udp-late-rasta-retransmission.zip`.

**Not tried.** A bundle of RaSTA traffic in which a status was a reply and is now an event of another type.
