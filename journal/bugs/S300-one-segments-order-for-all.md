# S300: The order of slots that suits one segment can double a run's budget

Status: fixed
Found by: an independent tester of the cap, who is a model.

## How it showed

Twelve segments filled one cap, each with another mix of three layers. By itself each needed 429 to 438 slots. Together they
needed 915, and `plan` blamed a segment that needs 432. 5ec6ec6 asks for 446.

## Cause

The order of slots is fitted to the neediest segment alone. Another segment rescales it to its own packets, and a small layer
may then get only the stretch of time that a large one shuns. One fade takes that whole. The tables take each layer's density by
itself, so they expected 0.17% failures where the certificate found 0.94%, and more slots hardly helped.

## Fix

If the run needs more than its leader would with evenly spaced layers, the search tries that order too, and keeps the smaller
budget. The example needs 445. Where the fitted order pays, the second search does not start.

Fitting the order to several segments might gain more. It was not built.

## Test

`EachSegment.SegmentsOfOtherShapesNeedNoMoreTogetherThanAlone`, whose three segments needed 252 slots.
