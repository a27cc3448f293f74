# B343: A receiver without loss cannot be picked beside a dead one

Status: fixed
Found by: an independent tester of the readers' fixes, who is a model.

## How it showed

`phone,lost` with `near,0` and `far,1` in turn is refused with `where = { phone = "near" }`. Release 0.4.0 read 0 of
1,000.

## Cause

L70's fix refuses flags if `where` leaves out all their losses and nothing else.

## Fix

Receivers take turns like clockwork, and losses do not. So dead rows that `where` leaves out pass if nine in ten of the rows that are
read have the same number of them between. Beside a clock they always pass, unless it skips.

## Cost

A link that loses exactly every other packet passes for two receivers, if `where` leaves its losses out and it has no clock.

## Test

`tests/cases`, case B343, and `ReplayByTime.ADeadReceiverIsNoOutageOfTheOneThatIsRead`.
