# The last early look

## The problem

[The check of 0.4](cluster-check-0.4.md#what-went-wrong) had 4,693 of 240,000 outcomes `missed` at `spread_ms = 950`, with 28 nodes
on two cores, and put it down to a lack of CPU. We ran the like again: 4,732 missed, on cores that were idle 57% of the time, also in
segments far from any fault. At 750 ms the same faults cost nothing.

A receiver of 100 phones has five looks: 1,400, 910, 490 and 170 ms before the block's end, and at the end. The rule that one look
be within 60 ms of the end *moved* the fourth there. So all that became decodable in 430 ms was decoded in the last 110, on every
receiver at once.

## Options

Kestrel Arena at 1,040 slots for 15 segments, as a local `run --force` on two cores of a busy machine, twice each, on `de9ee62`.
The figures are missed outcomes.

| Looks | 80 receivers of 100 phones, 950 ms | 2 of 18,000, 950 ms | 2 of 30,000, 750 ms |
|---|---|---|---|
| The last early one is moved | 5,332 and 11,925 | 2,812 and 22 | 0 and 0 |
| **It is added** | 0 and 0 | The same looks as above | The same looks as above |
| The time to the deadline falls by one factor at each | 0 and 0 | 55,384 and 0 | 12,503 and 0 |
| Time left falls as the square | 0 and 0 | Not run | Not run |

The last two columns are at the cores' limit and noisy, but give no reason to change what [was tuned](early-decoding.md#how-often-to-look)
for large receivers. Adding the look leaves those alone, and receivers of under 16 phones too. In the first column it took 14.3 and
16.2 CPU seconds against 11.4 and 12.9, some of which is the work that had been abandoned. The lab's trial then missed nothing,
and nor did one with other faults.
