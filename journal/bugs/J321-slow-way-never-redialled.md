# J321: A link that closes on a slow way takes many seconds to open again

Status: fixed
Found by: the fixer of J213, who is a model, from that bug's cause.

## How it showed

All that went to a host took 0.48 s longer. One tower restarted, and the other died 7 s later. The host had no layer in ten segments of 15, some of them through
[J213](J213-sudden-long-delay-loses-the-feed.md).

## Cause

Any link that had closed gave up a dial after 150 ms, and 1 ms more for each 32 ms of its outage. A round trip of 0.48 s then connects after 10.6 s, and one of 0.8 s after 21 s.

## Fix

The first attempt stands while quick ones are made beside it. See [the design](../decisions/dialling.md).

## Cost

A link that is being dialled takes a second file, while the process has half of its files to spare.

## Test

`tests/cases`, case J321. `Dials.PreferANewConnectionToOneThatACutHeldUp`.
