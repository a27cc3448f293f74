# Q302: Two programs printed one version, so an upgrade dropped plans and took old nodes for ready

Status: fixed
Found by: an independent tester, a model, at e09af1e2. Q303 is the same bug.

## How it showed

e09af1e2 printed 0.7.0, as 491e7f72 does. After an upgrade the store took the older runs for its own release's, and dropped plans that its planner could not make again (Q302).
Collectors that had been left behind passed for ready, and then refused every report (Q303).

## Cause

Links, the store's key and a run's header all compared the version's text, which somebody has to remember to raise.

## Fix

`release_name()` adds the formats of settings, plans and reports to the text, and all three places use it. A change that another release cannot read must raise one of those anyway.

A digest of the sources would also tell two planners apart that share every format. It was rejected on paper: any rebuild with a patch would then cut a node off from its cluster.

## What the merged work had changed

4d35e581 was written while coding version 5 was still free, and had changed it twice. It could not have read e09af1e2's plans.

| Change | What we did |
|---|---|
| XOR rows are dealt, under the header's code for drawn ones, and a stored layer lost a byte | Dealt rows are coding version 6, and take the header's last free code. A receiver of e09af1e2 drops them as malformed, where it would have solved the wrong system. |
| The trailer filled the last packets, for the sake of chunks | It left with the chunks. So the header stays at version 5, and one checksum serves both. |
| Settings gained `spacing_khz`, and reports gained previews | Settings have format 7, and reports and data directories 8. |

## Cost

None that was measured.

## Test

`test_a_node_of_another_version_is_named` offers the bare version, and `StoreClientTest.TellsTheRunsThatAnotherReleaseBegan` stores it. `tests/compat` has 21 runs of e09af1e2, its nodes' directories and `send`'s files.
