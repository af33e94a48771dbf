# Bug 4.6: ordinary files and flags were refused

**Found by** an independent tester (a model) of the agent and capture files.

| how it showed | cause | fix | test |
|---|---|---|---|
| A compressed file with a tail of zeros, or one cut in its header, failed every query of its host | Zeros were sought only after decompression, and a short header was "not a capture" | The tail is trimmed before decompression, and an early end is a truncation | `TestDamagedCompressedFileCostsOnlyItself` |
| `server_2027-01-08.pcap` matched no host `server.site.example` | A date could follow only the whole name | It may follow the first label | `TestFirstLabelWithADateNamesItsHost` |
| 64 port ranges exceeded `net.core.optmem_max` of kernels before 6.8 | The port tests were compiled eight times | All paths jump to one copy for each port | `TestPortTestsAreCompiledOnce` |
| `rejected/` of a quiet host gave only partial answers | Idle segments wrote no file | Every covered segment writes its range | `TestArchiveCoversWhatItsSegmentsCover` |

**Cost.** An idle segment takes 4 KiB of the limit of `rejected/`.
