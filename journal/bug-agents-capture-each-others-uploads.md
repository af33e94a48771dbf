# Agents on collectors' hosts captured each other's uploads

Found by an independent tester (a model) of the clients: `clients-agents-on-collector-hosts-amplify-uploads`. Six idle hosts, each with a collector and an agent, stored 918 MB on one collector in 30 s.

**Cause.** An agent excluded a collector only once it had dialled it. Until then it captured the other agents' uploads and the replicas, and uploaded them again.

**Fix.** The agent excludes every address of its configuration and of the roster, within 100 ms, and resolves names again each minute. That covers a mirror port with a collector's traffic too.

**Test.** `TestUploadsOfOtherAgentsAreNotCaptured` failed before. In the case, the fullest collector now holds 0.7 MB after 20 s.

**Left.** A collector that the others reach under an address which neither list has. The kernel's filter holds 100 endpoints.
