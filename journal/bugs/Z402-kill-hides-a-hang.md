# Z402: A kill turns the hang before it into time down

Status: open
Found by: a model, which asked what else is of the kind of [V412](V412-kill-hides-a-slow-start.md).

## How it showed

A host's loop hung from 1.5 s, as it would in a write to a full pipe. At 6 s it was killed, and started again. On 0.7.0, 7 segments of 8 were `down`, and the run was `kept`.

## Cause

A gap begins where the last process's progress ends, and a hung loop makes none. So the kill is dated to the beginning of the hang.

## Fix

None yet. [A patch](../patches/Z402-witnessed-hangs.patch) passes the case, with 3 segments `failed` and the run `broken`. It changes a rule that most kills go through, and has not met the whole fault suite.

In it, the thread that watches a start stays for the host's life, and tells the towers once the loop has stood for 1.5 s, less its pauses.
A segment of a gap is `failed` if such a holdup lasted from its block's opening to its deadline. The loop hands each block to the receivers, so no phone can have played it.
The segments at the edges of the hang stay `down`, as the two before any kill are.

To count the hang as a slow resumption would need no new rule. But three lost segments would then break a whole match, which they do not if the host wakes by itself.

## Cost

The patch costs one more thread in each host, and 15 wakings a second.

## Test

Case Z402, which is expected to fail.
