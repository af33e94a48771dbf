# Leads about the cluster that needed no change

Independent testers (models) listed these. Each was judged by reading the code.

| Lead | Finding |
|---|---|
| A wrong clock at start-up stamps a receipt that repair skips | Repair now covers every served segment, whatever its receipt ([bug 1.2](bug-served-not-repaired.md)). |
| Search files ignore `--max-disk` | The flag is documented as the size of the segments. Index files are removed by age, and a failed write leaves none. |
| A rollback, a compaction and a second upgrade lose removals | An earlier release refuses an upgraded log ([bug 3.6](bug-diverged-catalog.md)). |
| An agent that is cut off before it registers reads as `not_captured` | The cluster sees the same as without an agent. The answer is partial, and the registration changes the coverage version, so no cache keeps it. |
