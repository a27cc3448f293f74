# KA38: Damage in a log's last commit drops it in silence

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7. Its test is case KA38 of `tests/cases`.

- The fix of [R13](R13-salvage-drops-whole-reports.md) left this.
- Steps: with the collectors down, kill a host after the run, and flip the last bit of its spool's log.
- Figures: one segment's outcomes stay unreported, and the host names no damage.
- Cause: it passes for a torn write. By reading, the same holds for a collector's reports and a member's plans, which other nodes have too.
- Fix (not tried): note each commit in a second place before it is acknowledged. A shortfall is then damage, and can be salvaged.
