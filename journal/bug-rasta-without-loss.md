# RaSTA telegrams were doubled, mispaired or hidden without any loss (bug 14.3)

Found by an independent tester (a model) of signalling. The tests are in `decode/rasta_site_test.go`; each failed before its fix. All four cases hold.

## `signalling-rasta-service-addresses-double-telegrams`

Each telegram was two steps. A host's channels were mapped to its first address, but a service address stood for itself, so each channel was a connection.
Now the first address that the same set of hosts lists stands for all, which is one rule for both kinds.

A service address on only one channel is not joined. Mapping a host's own addresses to its service address would merge the separate connections of a primary and its standby,
and merging within a tile would rename the flow whenever a channel is down. `DiagnoseChannels` names that layout instead, so the answer is partial and not doubled silently.

## `signalling-rasta-answered-retry-is-timeout`

A retry that was answered in 6 ms was a `timeout`. An ignored command preceded it and an unsolicited status followed, so `orderAnswers` paired both in order, with delays of 1.0 and 1.5 s.

A limit on the delay would not do: a point takes seconds, and a signal milliseconds. Comparing only with the time between the commands would mispair a quarter of the slow callees whose first status follows a second command by chance.
A callee that answers in order has similar delays, so the prompt pair now stays if its delay is under a quarter of both that time and the difference of the two ordered delays. `http1` has the same rule for turns.
Both statuses remain ambiguous. The unsolicited one is still given to the ignored command, whose outcome is a failure either way.

## `signalling-rasta-wrong-option-gives-complete-answer`

A wrong `type_byte_order` or `safety_code_size` hid every failure in a complete answer. Only `check_code` was tried, and only on a connection's first datagram, which is usually a heartbeat.
The machine now tries the other order for each undescribed telegram, and the shorter sizes for each PDU with undecoded bytes. It names the key only if that decodes more,
so an undescribed type, and a size that is too small and hides nothing, leave the answer complete.

## `signalling-rasta-ids-collide`

Two connections with the ids `0x00010002` and `0x00020001` were one flow, and were named a clock step. The port of a flow was the XOR of an id's halves.

All 32 bits would need a wider `wire.Endpoint`, which every event and several stored formats hold. The upper half is now multiplied by the golden ratio,
so ids whose halves each differ by at most 128 never collide, and others with a chance of 1 in 65,536 on one pair of hosts. A collision is named with both ids.
**Cost:** the ports in `wire` change for ids above 65,535.
