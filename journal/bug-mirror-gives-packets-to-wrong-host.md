# A mirror port gave packets to a dead host, or to none (bug 14.4)

Found by independent testers (models) of the client's record and of field inputs. Each test failed before its fix, and all four cases hold.

## `record-tap-restart-revives-dead-primary`

After its tap's agent restarted, a dead primary answered the calls to its service address, at confidence 1. The splitter gives such a frame to a candidate whose Ethernet address it has not seen, and a dead host never shows one.

| Option | Result |
|---|---|
| Keep the addresses in the spool | Not built. Files that start after the failover stay wrong. |
| Give the frame to no candidate without evidence | Not built. A healthy primary whose own address `--ports` filters out would lose all traffic with its tap's other hosts. The splitter sees equal frames in both situations. |
| Let the standby's tap decide | Chosen. It tells the two apart, and also corrects segments that are stored already. |

`observe/mirrorholder.go` takes a connection from a host if that shares its tap with the other end, and a holder on another tap has the same packets. The other end then names that holder.
My first version required the first segment at the standby, so one missed SYN revived the primary; and a flooded SYN at an idle standby would have taken a connection from a healthy one. What the standby has *sent* now decides.

Test: `TestDeadPrimaryLosesThePacketsThatTheTapOfItsStandbyHolds` (842 wrong events before).
**Cost:** such a site reads the standby's exchange for three tiles, and a delta has one more flag for each resolution. **Left:** if the standby has no tap, or its capture is unreadable, the primary keeps the packets.

## `record-mirror-confuses-dual-homed-standby`

Half of a standby's refusals were stated for the dead primary, since the splitter kept only a host's latest Ethernet address. It now keeps 16.
Among several candidates of one tap, a new Ethernet address that sends with the service address is the next candidate's, unless its hop limit shows a router. That follows a failover without any packet from the hosts' own addresses.
Test: `TestServiceAddressFollowsAnyEthernetAddressOfItsHolder`. **Left:** a capture without such packets that starts after the failover still names the first candidate.

## `record-mirror-copies-collide`

6 of 11,414 datagrams lost their receiver, since the table of first copies was direct-mapped. It now has buckets of eight, and doubles rather than overwrite a frame that is still awaited.
Test: `TestEveryPacketInTransitIsPairedWithItsSecondCopy`, with 40,000 packets in transit; 3,453 were paired before.

## `field-mirror-slicing-gives-empty-complete-answer`

Frames cut to 64 bytes gave a complete answer without traces. A header that ends beyond the frame's length was `Malformed`, even if the IP header showed the slice. Any such header is now `CutHeader`, and a segment with cut options is a cut segment.
Test: `TestFramesThatAMirrorSlicesAtAnyLengthAreNamed`.

## `decoding-new-ethernet-address-invents-failover`

An independent tester (a model) of decoding found this regression of the second fix above. The primary recreated the interface of its service address, and its 10 refusals went to the idle standby, at confidence 1.
Any new Ethernet address counted as the next candidate's, even if that host had shown a different one.

| Option | Result |
|---|---|
| Follow the candidate that still sends from its own address | Not built. A primary that logs once a minute would lose its packets to a busier standby. |
| State both hosts | Not built. A tap's agent stores each packet under one host, and a segment has no field for a doubt. |
| Assume a new address only for a candidate that has shown none | Chosen. For hosts with known addresses, it is the rule of the release. |

Test: the row "recreated interface" of `TestServiceAddressFollowsAnyEthernetAddressOfItsHolder` failed before. The case and the four above hold.
**Left:** a real failover between two such interfaces on one tap names the first host, as in the release. A standby that has sent nothing from its own address still gets a recreated interface of the primary. Neither answer states a doubt.
