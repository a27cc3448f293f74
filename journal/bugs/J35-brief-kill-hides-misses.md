# J35: A brief kill excuses segments that a failed feed had lost

Status: open
Found by: the fixer of the rules of absence, who is a model.

## How it showed

A failed feed cost a host two segments, and the run was `broken`. With a kill of 0.1 s before they were
sealed, three segments were `down` and it was `kept`, 2 times of 2. The manual allows up to four of 1 s.

## Cause

What a host knows of a segment dies with it until 250 ms after the turn. Its successor is `down` for 1 s more,
if it finds no feed.

## Fix

Not fixed, and nothing was built. What is left to try: a host owes a segment as soon as its block ends with
slots missing and no excuse. That gives `incomplete`, and only for the blocks that had ended. For the rest,
the host must save how long its feed has been dry, or tell the collectors, and the gap must then be in doubt.

## Cost

None.

## Test

`tests/bugs`, case J35, which is expected to fail.
