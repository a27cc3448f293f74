# S228: A process that leaves no record can hide between a goodbye and a start

Status: fixed
Found by: reading, while the rule for [lost hosts](../decisions/lost-hosts.md) was built.

## How it showed

A host said goodbye. Its successor looked in vain for a feed for 4 s, and was itself replaced on an empty disk. The phones were `gone` throughout. At most about 8 s of one host could be hidden so.

## Cause

A roll names hosts, and not processes. The goodbye explains the links just after it, and the start those just before it.

## Fix

A process that has searched for a second says so to the collectors, which put that on the roll. Segments with such a roll are in doubt. On a disk that knows the run, it leaves a mark at the same moment.

We first thought that rolls and relays would have to name each process. But one that learns the run leaves a record, or [its parent does](S361-sealed-after-a-goodbye.md).
Doubting all such links would cost every replacement with notice several segments.

## Test

`tests/cases`, case S228. `Losses.NorThatOfOneWhichSearchesBetweenAGoodbyeAndAStart`.

The fix is a second way in which collectors hear a host, so it made the planted bug `gone-although-heard` harmless. That patch now ignores both ways. Its schedule and its unit test are unchanged.
