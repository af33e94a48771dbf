# Copies shared a zone (bug 1.4)

Found by an independent tester (a model) of storage, and one of the operator's tools.

- **How it showed.** With one collector down, a third of the new segments had two copies in one zone. Repair put all three into one.
- **Cause.** Zones were spread before the unavailable collectors were moved back, and repair counted copies without their zones.
- **Fix.** Writes spread the available collectors over zones. Repair prefers a zone without a copy, and adds a copy while a segment is in fewer zones than
  the cluster offers, up to three. A missing zone is retried when a collector recovers, but neither blocks a decommission nor counts as under-replication.
- **Tests.** `TestDeferredMemberIsReplacedFromItsZone`, `TestRepairSpreadsCopiesOverZones`.
- **Cost.** Surplus copies are not deleted, so segments written during the outage of a zone have four. Adding a second or third zone copies all data once.
