# S550: A rented machine that is timed while its neighbour idles is dealt too many phones

Status: fixed
Found by: the trial on 36 unequal machines in [trials-0.6.md](../measurements/trials-0.6.md).

## How it showed

`run` accepted 2,240,000 phones, and the run ended `broken` with 1.04% of its outcomes missed. Three hosts of one core missed 14 to 27% of theirs.

## Cause

A rented core is one thread of a physical core, whose other thread belongs to somebody else. Machines with the same processor read
16.5 to 46 µs a phone, and one machine read both 16.5 and 34. Each spell lasts from a few seconds to over half a minute, so all three
timings of 100 ms fall into the same one. The three hosts had read 21.5 to 26.9 µs.

## Fix

Each host names its processor and kernel. No machine counts as faster than the slowest tenth of those like it.
[dealing.md](../decisions/dealing.md#luck-in-a-timing) has the other options.

## Cost

About a sixth fewer phones are accepted on such a pool. A machine with no other like it is still judged by its own timing.

## Test

`Dealer.TakesNoMachineToBeFasterThanMostWithItsProcessor`.

## What remains

[V101](V101-machine-slows-after-its-timing.md).
