# An upgrade kept the damage of a restore or a preference under protocol 5

Listed as `restored-by-5` after bug-restore-is-a-union.md.

**Models.** Protocol 5 ordered inherited models by their backups, so a replaced model could apply. It did not mark them either. The first restoration after the upgrade now takes the leading models that another cluster's backup has, and that
`State.Changes` does not show as published here, and orders them by publication. A later publication counts only from a cluster whose objects this one reads, since any other may be a test of this one.
Sorting all models was rejected: a model that was published before the archive was attached must stay last.

**Preferences.** `epoch prefer` dropped the archived time of the previous owner, and left its objects. The scan skipped them as rejected, so a preference for that capture after the upgrade found nothing.
The scan now records such time as archived under the present owner, as protocol 6 does for any dispute.

**Tests.** `TestUpgradeOrdersTheModelsThatProtocol5HasRestored` and `TestCaptureThatProtocol5HasRejectedCanBePreferredAfterTheUpgrade` failed without the fixes. They replay commands of protocol 5.

**On real processes**, once each, with the programs of `43e9737f` and an upgrade of one collector at a time. A successor that answered under the replaced model used the later one after the upgrade.
Time that a preference had made `expired` was `unavailable` after the upgrade, and complete after a preference for the rejected capture, which has no packets there.

**Cost.** The upgrade changes the answers that used the wrong model. If the preferred capture has neither segments nor objects, its time is `unavailable` instead of `expired`, and counts as an error of the archive.

**What remains.** A cluster that `7b392ee0` has already upgraded is not repaired again. Publishing the right model once more repairs its order.
