# Finding the dearest segment

Sizing times phones in one segment. Release 0.6.0 chose it by rules: the most bytes, in each kind of weather. The rules missed
[a peak at which phones give up](../bugs/T101-peak-hides-the-dearest-segment.md), [moves](../bugs/T102-sizing-ignores-moves.md) and
[losses by mode](../bugs/T103-sizing-ignores-mode-loss.md).

| Option | Verdict |
|---|---|
| Rank segments by the planner's odds | Not built. The planner sees neither unplanned events nor the true channel. |
| Play every segment | Not built. A match has 5,400, and each must be planned and encoded. |
| Play the segments that differ | Chosen. It need only know that two segments differ, and not which is dearer. |

Each set of moves and events is played at least once, by about 64 phones from all groups. Up to 96 more trials go to the segments that are
least like any played, in sizes and shared fades, and most of all beside dear ones. After 2 s of CPU time, eight such trials must do.
The three dearest are then timed in full. The dearest single phone may be in another segment, and is timed there.

Our first search played one of each set of like segments. In a generated crowd of about 100 phones, one such segment took 1.37 times the work of
another, by the chance of its losses. So a crowd of up to 256 is played whole, and for a tenth of the time in like segments too.

This is a sample, and no bound. The test plays whole generated crowds, and requires that no segment take a fifth more work than the one found.
