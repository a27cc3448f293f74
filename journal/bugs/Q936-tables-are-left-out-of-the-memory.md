# Q936: Sizing leaves the tables out of the memory

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

With 1 GB free, `run` accepted 12 hosts and three groups of 250,000 seats. Its processes took 2.4 GB.

## Cause

Every node holds the settings, and sizing counted nothing for them.

## Fix

It counts ten times their text for each node, and twenty for a tower. With 14 MB of text, the peaks were about this many times that, beyond an idle node's 20 MB:

| Host, with a receiver | Tower | Store member | Collector |
|---|---|---|---|
| 9.5 | 17 | 7 | 3.5 |

A collector also parses them in a run with stand-ins, which this run had not. The factor was measured only for tables of seats.

## Test

`Sizing.CountsTheSettingsInEachNodesMemory`.
