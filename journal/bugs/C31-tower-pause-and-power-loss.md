# C31: A brief pause of the towers and a host's power loss leave a batch in doubt

Status: fixed
Found by: an independent tester of the core, who is a model.

## How it showed

Both towers paused for 1.2 s, and a host lost power before they woke. Its last batch was `in_doubt` for ever.

## Cause

No reading is given without a tower's word, and none of another boot counts.

## Fix

That of [C30](C30-cut-and-reboot.md): the phones are `down`. They do not get their layers back. The batch's arrival at the operator would be no proof, since
the operator may have frozen too, as in [B125](B125-freeze-and-silent-towers.md).

## Cost

A segment or two more are `down`.

## Test

`tests/cases`, case C31.
