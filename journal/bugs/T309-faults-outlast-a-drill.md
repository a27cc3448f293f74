# T309: After a drill's end, `stop` leaves its faults, and `status` says that no run could start

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

After a long fault and Ctrl-C, `stop` exited 0 and `status` 4, and yet the next run started.

## Cause and fix

It is [T507](T507-stop-after-the-last-block.md) together with [T511](T511-status-ignores-supervisors.md), and their fixes end it.

## Test

Cases T507 and T511.
