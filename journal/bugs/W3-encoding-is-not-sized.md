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
the lead absorbs a single dear segment.

## Cost

`run` encodes four more segments before it starts. A long stretch of dear segments between the samples would go unseen.

## Test

`tests/bugs`, case W3, and `Sizing.CountsTheTowersEncoding`.
