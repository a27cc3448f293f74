# W3: `run` accepts a load that its towers cannot encode

Status: fixed
Found by: an independent tester of everyday work, who is a model.

## How it showed

One layer of 80 Mbit/s, a budget of 50,000 and `scheme = "systematic"` were accepted. With no fault, 4 to 8 of 48 outcomes were `off_air`.

## Cause

Sizing timed the towers' planning, and not their encoding.

## Fix

It encodes four segments, spaced over the run. It refuses if their mean is over four fifths of what a tower's thread can have, and
names cheaper codes. Otherwise both towers' encoding comes off the phones' cores. We take the mean and not the dearest, since
the lead absorbs a single dear segment. The run above is now refused: "each tower needs 1.42 cores to encode in time".

At first its case could not show that. The case's control was `kept` after 18 s, but `run` then worked on its page past the case's
80 s, where release 0.4.0 ends after 23 s. A stack sample was in `headroom()`, whose `reach_over` solves XOR rows of 50,000 slots for
each channel that it tries. We tried to let a group's two ends decide first, and the case still timed out, on a busy machine.
The last section has the cure.

## Cost

`run` encodes four more segments before it starts. A long stretch of dear segments between the samples would go unseen.

## Test

`tests/cases`, case W3, and `Sizing.CountsTheTowersEncoding`.

## A slow headroom that the case met

The fix of U2 made the page of this case's control take over 60 s. After a long fade, 10,000 source packets take long to decode from XOR rows, and the search for
the longest fade could decode about 400 paths at each of its steps. In a block of 8,192 slots or more it now only peels, and then steps back until
decodes agree. So the figure that it gives still rests on decodes. A mean over seats also stops once its side of the promise is
known, which did not cure it alone. `simulate` of the control takes 23 s of CPU with its page, and took 6 s in 0.4.0.
