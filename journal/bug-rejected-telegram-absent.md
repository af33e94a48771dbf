# A captured RaSTA telegram was in no answer

**Found by** the generated variants (`generated-variants`, seeds 60247, 62430 and 64684).

**Cause.** A receiver's tap yields a telegram at its accepted transmission. If its sender has no tap, and the tap missed that transmission or the receiver
rejected every one until the capture ended, only a hole remained, although the rejected copies hold the type and the fields.

**Fix.** The last captured transmission stands for the telegram. It is delivered if the receiver later confirms anything but a retransmission response, and otherwise discarded.

**Tests.** `TestRejectedTelegramOfAnUncapturedSenderStandsForItsMissedRetransmission` failed before. Of 500 RaSTA variants from seed 32000, 13 failed before and 11 do now; the class is gone.

**Left.**

- If the sender's capture lacks the last retransmission, the two ends have different sequence numbers, and the telegram is two steps in a partial answer (63769). They would have to be joined by content.
- A call that both sides reject for seconds, over thousands of PDUs, can lose its reply (60243). Its cause was not confirmed; `flow.MaxDatagramHole` is the suspect.
- Two heartbeats that both taps miss during an open call pass for its lost reply (62514). The captures are equal.
