# One clock for a block

## The problem

0.3.0 (a291424) released slots by the lower bound on run time, and judged deadlines by the upper. The doubt came out of the
time to decode, and grew to 100 ms once the operator was gone. On real machines at half load, misses rose to 2.6%.

## The choice

| Option, compared on paper | Why not |
|---|---|
| One clock for the host, which follows the upper bound both ways | A better answer sets it back, and a late decode is then on time. |
| One for the host, forwards only | One slow answer would eat the lead for the rest of the run. |
| One for each block, fixed when it begins | After a freeze, a block would go on as if no time had passed. |
| **One for each block, forwards only** | Chosen. A new block starts from the best bound again. |

While the doubt is over a quarter of the lead, no block begins, and running ones follow the lower bound. Following a wild
upper bound would have ended them, and sealed blocks that a good answer 50 ms later could still have played.

## Keeping the doubt small

That limit made two old habits dangerous. We found both by reading.

- **Towers held their doubt to 100 ms above the least that they had known.** A restarted tower learns from the other, so its least
  is the other's 100 ms. Each pair of restarts could add 100 ms for good, and a long match without the operator would
  have stopped. Towers now draw wide bounds together at a steady rate. We began with 1 ms a second, which drift cuts to 0.6.
  That is too slow to undo a round trip of 80 ms between restarts 2 minutes apart, so it is 4 ms.
- **A contradiction widened the bounds to cover both sides.** A relay that was frozen with its clock for 5 s would have given
  its children 5 s of doubt. A freeze only ever lags, so an answer that lags by over 50 ms is ignored, and any other is taken.

## Measured

Kestrel Arena at 1,040 slots, 300 segments, 17,000 phones in 40 receivers on one host, pinned to one core and loading it to
45 to 47%. The operator was killed 31 s in. Each run was made once, on a machine whose other cores were busy with builds.

| Build | Operator | `missed`, of 5.1 million | `decode_ms`: median, 99% |
|---|---|---|---|
| 0.3.0 | Alive | 579 | 632, 872 |
| | Dead | 3,762 | 656, 968 |
| 416927f | Alive | 980 | 632, 888 |
| | Dead | 1 | 632, 880 |

The misses with the operator alive are the machine's noise. The 99% figure is steadier: 0.3.0 loses 96 ms, the doubt.
