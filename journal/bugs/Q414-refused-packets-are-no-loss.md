# Q414: Packets that the sender's link refused are no loss

Status: fixed
Found by: an independent tester, a model.

## How it showed

The sender's interface was down for 6 s of 16. `fit` found no loss, and said that a program had stood still.

## Cause

A packet whose `sendto` failed was not counted as sent, so it looked like a turn that the sender had missed. Those are left out.

## Fix

Every packet that is offered to the network counts as sent, since a broadcast would lose it too. It costs nothing.

## Test

`test_what_the_senders_link_refuses_is_lost` in `tests/cli/test_probe.py`.
