# H2: After a long cut, a host's phones count as present and `missed`

Status: fixed
Found by: an independent tester of the hosts and the feed, who is a model.

## How it showed

A cut healed just before a block's end. Every slot came, too late to decode, and thousands of phones were
`missed`.

## Cause

Only missing slots gave a claim.

## Fix

Slots that came after their air time do too. At first any long stretch that touched their way was enough, and
the lab showed two faults of that: a pause excused a segment two later, and a cut excused slots that were late
for everybody. So 1.5 s must lie on the way itself, and the slots must have been prompt elsewhere.

## Cost

Up to two more absent segments after a long cut or pause, most of whose phones decode.

## Test

`tests/cases`, case H2. It judges the segments that a cut touches, and so not the machine's speed.
`ContactLogTest.SlotsThatACutOnlyHeldUpAreClaimedToo`, `MissingSlots.NeedOnlyHaveComeTooLate`.
