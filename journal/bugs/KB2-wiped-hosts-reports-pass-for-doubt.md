# KB2: With stand-ins, a wiped host's lost reports leave a long run `kept`

Status: fixed
Found by: a model's reading of e09af1e2.

## Cause

Where stand-ins had a host's phones, its silence needed no proof to end. So any number of batches that it had sealed and never delivered became doubts, or gave way to guests.

## Fix

[KB6](KB6-guest-hides-a-late-home.md) has the rule and its test. A run is now `incomplete` if a parent knows of a lost batch, and guests played that host's phones in its segment.

Where no guest played any, or no parent knew of the batch, its phones stay misses in doubt. That cannot raise a share. It is usually the one segment before the move.
