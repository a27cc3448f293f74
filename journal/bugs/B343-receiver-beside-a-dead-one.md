# B343: A receiver without loss cannot be picked beside a dead one

Status: open
Found by: an independent tester of the readers' fixes, who is a model.

## How it showed

`phone,lost` with `near,0` and `far,1` in turn is refused with `where = { phone = "near" }`. Release 0.4.0 read 0 of
1,000.

## Cause

L70's fix refuses flags if `where` leaves out all their losses and nothing else.

## Fix

None was tried. The rows are just those of one receiver that loses every other packet, with `where` on its status.
Lifting the refusal would hide those losses in silence again.

## Cost

The receiver needs a file of its own, or `skips` beside a clock.

## Test

`tests/bugs`, case B343.
