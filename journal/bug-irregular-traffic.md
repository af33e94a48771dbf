# Irregular traffic was misread (bug 6.7)

Found by independent testers (models) of the engine, field inputs and the clients.

| How it showed | Fix |
|---|---|
| A broadcast on a /25 was an unlisted address | The link header's broadcast address or packet type decides; `.255` remains for links without one |
| Extra whitespace in a start line, a folded field or a space before a colon left calls `unanswered` | They are parsed. A response that still has no status line makes its tile `not_understood` |
| `?route=2;5` and `?route=2%` had no field | The query is split only at `&`, and a malformed escape stays as it is |
| Texts that differ only in bytes that are not UTF-8 were equal, and could not be selected | Such a byte becomes `\xNN`, in the decoder and in filters alike |
| Frames that a mirror had sliced gave a complete answer without traces | An IP length above the frame's counts as a cut in decoding, if the IPv4 header checksum is right. `capture inspect` still counts the recorded bytes |

- **Cause.** The parsers accepted only the canonical form, and what they skipped was not reported.
- **Tests.** `copies_test.go`, `TestHTTPFramingOfOrdinaryVariants`, `TestMalformedStatusLineIsNotUnderstood`, and the field inputs.
- **Unicast to `.255`.** An audit of this file (by a model) showed that such a datagram to an unlisted address passed for a broadcast that its receiver's tap had missed. If the sender's Ethernet frame is
  unicast and the receiver's tap lacks it, that tile is now `not_understood` (`TestEventToAnUnlistedUnicastAddressIsNotUnderstood`, which failed before). The frame alone does not decide, since a broadcast
  to another subnet goes to the router's address. The cost is that such a broadcast makes the answer partial if it is lost or missed. Deltas change.
- **Left.** A raw or Linux cooked capture has no destination for a sent frame, so that unicast and a lost broadcast give identical captures (an expected failure in that test).
