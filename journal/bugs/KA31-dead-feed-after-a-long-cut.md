# KA31: A long cut's last block is excused though the feed is still dead

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7. Its test is case KA31 of `tests/cases`.

- The fix of [M2](M2-stale-feed-failure.md) left this.
- Steps: a host's feed fails at 0.3 s for good, and the host is cut off from 3.3 to 10.1 s.
- Figures: segment 10 is `cut_off`. After a cut of under 6 s that ends at the same time, it is `in_doubt`.
- Fix (not tried): `in_doubt`, until the host's next block shows whether the feed was back.
