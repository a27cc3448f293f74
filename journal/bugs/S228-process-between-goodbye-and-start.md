# S228: A process that leaves no record can hide between a goodbye and a start

Status: open
Found by: reading, while the rule for [lost hosts](../lost-hosts.md) was built.

## How it showed

A host said goodbye. Its successor looked in vain for a feed for 4 s, and was itself replaced on an empty disk. The phones were `gone` throughout. At most about 8 s of one host can be hidden so.

## Cause

A roll names hosts, and not processes. The goodbye explains the links just after it, and the start those just before it.

## Why it is open

Rolls and relays would have to name each process, in new formats. Doubting all such links would cost every replacement with notice several segments.

## Test

`tests/cases`, case S228.
