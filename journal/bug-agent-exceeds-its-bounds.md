# Bug 4.4: the agent exceeded its rate and memory, and captured its own uploads

**Found by** an independent tester (a model) of the agent.

| how it showed | cause | fix | test |
|---|---|---|---|
| Uploads through a VXLAN overlay were captured and uploaded again, up to the rate limit | The kernel filter sees only the outer header | Each frame is also parsed in user space, and dropped if its innermost flow is an upload | `TestUploadsInATunnelAreNotStored` |
| With four refusing collectors the agent sent four times `--upload-rate` | One charge paid for every copy of a batch | Each further copy that reached a connection waits for the limiter | `TestCopiesForRefusingCollectorsAreCharged` |
| A bulk transfer took it to 365 MiB | Nothing bounded the bytes between ring and spool | 32 MiB unsealed, beyond which packets count as dropped; 8 MiB queued; a memory limit for the runtime | `TestSealerBoundsItsMemoryWhileAQuietRingHoldsTheWatermark` |

The cases now measure 11 kB/s for 10 kB/s of application traffic, 214 kB/s under a limit of 200, and 110 MiB at 600 MB/s (one run each).

**Cost.** One parse of every captured frame. With its rate used up, an agent waits before it fails over.

**Left.** Uploads inside an encrypted tunnel, or in fragments of a tunnel's packets, cannot be recognized frame by frame.
