# Z402: A kill turns the hang before it into time down

Status: fixed
Found by: a model, which asked what else is of the kind of [V412](V412-kill-hides-a-slow-start.md).

## How it showed

A host's loop hung from 1.5 s, as it would in a write to a full pipe. At 6 s it was killed, and started again. On 0.7.0, 7 segments of 8 were `down`, and the run was `kept`.

## Cause

A gap begins where the last process's progress ends, and a hung loop makes none. So the kill is dated to the beginning of the hang.

## Fix

The thread that watches a start now stays for the host's life, and tells the towers once the loop has stood for 1.5 s, less its pauses.
A segment of a gap is `failed` if such a holdup lasted from its block's opening to its deadline. The loop hands each block to the receivers, so no phone can have played it.

To count the hang as a slow resumption would have needed no new rule. But three lost segments would then break a whole match, which they do not if the host wakes by itself.

## Cost

One more thread in each host, and 15 wakings a second for it and the loop together.

## Test

Case Z402, whose control is paused instead and must be `kept`. `GapsTest.SoAreTheSegmentsThroughWhichATowerHeardThatItHung`.

## What remains

The segments at the edges of the hang are `down`, as the two before any kill are. A hang of over 4 segments is known only to within a sixteenth of its length.
