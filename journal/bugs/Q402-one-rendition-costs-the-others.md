# Q402: when one rendition stopped or returned, all viewers lost whole segments

Status: fixed

Found by: an independent tester, a model.

**How it showed.** Two cuts of the top feed cost 4 of 22 segments in every rendition, with `wait_ms` under 5.

**Cause.** The pacer skipped a segment that would wait 400 ms for the air. That wait held the time for which the gatherer had waited for the absent
rendition.

**What failed.** Z1800 had cut the wait to 250 ms, which hid the plain case. A slow disk (Q419) or a lagging rendition still crossed the limit.

**Fix.** The pacer books segments on a clock of their own, by when the leading encoder had finished each. Only that clock decides a skip, and it
starts afresh with another leader. The sender's own delay drains at 2% of each frame. `wait_ms` counts from the leader's end. A higher rendition now
also fills a gap of one segment in a lower one.

**Cost.** After a wait of 250 ms the broadcast is later by as much, for 12 s. The longest wait, of 3 s, takes 150 s to drain.

**Test.** `Pacing.TheSendersOwnDelaysCostNoSegmentAndDrain`, `Gathering.FillsAGapInTheLowestFromAHigherOne` and the seeded `GatheringThroughOutages`.
