# Recording data that is lost for good

**Problem.** After the loss of all three disks of a segment, no metric or alert changed: repair counts only the segments that a collector still holds. Reads said "lost, or an interrupted import".

| Option | Result |
|---|---|
| A final reason `lost`, with every range in the catalog | Rejected. Three of twelve disks hold all copies of one slot in 220: about 350,000 ranges at 600 hosts. A removed collector may also return, and a final reason would hide its copies until the record changed. |
| Record what reads find | Rejected: it alerts only once somebody needs the data. |
| The leader compares all indexes with the watermarks, and records one summary for each host | Chosen. The record changes only the detail of a read and lets it reuse a hole for a second, so a wrong record costs no answer. |

An audit runs once the members, their incarnations and their counts of corrupt records have changed and are stable, again when a backlog that it saw has ended, and for as long as a loss is recorded.

**Limits.** Results that depend on lost time are still not stored. The duration of an audit at full size was not measured. The hole of an interrupted import counts as lost at the next audit.
