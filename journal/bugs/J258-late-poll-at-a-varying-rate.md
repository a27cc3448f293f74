# J258: A late poll looks like an outage where the rate varies

Status: fixed
Found by: generated files, whose generators a model wrote.

## How it showed

Counts of `0,0,400` among rows of 100 to 300 give an outage of a second, with a note. Of 200 generated files of counts,
22 had such an outage, and 5 were refused for a row that did catch up. All had a rate that varies by a fifth or more.
0.4.0 read them rightly, and 96c9162 does not.

## Cause

Three quiet seconds in one poll hold fewer packets than three mean ones, and so does an outage that a buffer partly
bridged.

## Tried first

B243 and B244 mended steady rates, and brought the wrong files from 51 to 27. J345 mended most files in which the polls
are missing. Of those, 200 in 3,628 are still refused, or get losses from `skips`.

[One attempt](../patches/tables-late-polls.patch) took a silence for a late poll if a row beside it stands out, and they have
all their packets at the rate of their quiet neighbours. It passes the case, and brought the wrong files among 1,729
with late polls from 500 to 74. But 51 files that were right became wrong, mostly by losing part of a true outage. At
the rate of the busy neighbours it mended a quarter, and spoiled 7. We dropped both, since the case's rows are also
those of an outage that a buffer partly bridged.

No reader can tell, and we choose the cautious reading over a refusal. A sender of 100 to 300 packets a second sends 133, 133 and 134, and they are polled late. Or it sends 200 three
times, the first second is lost uncounted, and the second is polled late. Both give `0,0,400`. We read the outage, which cannot make a
plan too small. A refusal would turn away every log whose outage a buffer partly bridged.

## Fix

We no longer choose. A silence is doubtful if the row that ends it has more than a usual row, and brings all that the slowest rows nearby would have
sent. The file is then refused until `late_polls` is given. Other silences stay outages under either value, also one in which the sender was slower than
in any of the 16 rows around it.

## Cost

Such a file needs a key. The generated files were not counted again.

## Test

`tests/cases`, case J258. It demanded one reading of a file that has two, and now demands each under its key.
