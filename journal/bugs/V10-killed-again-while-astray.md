# V10: A host that dies again while it follows an older run leaves its gap unreported

Status: open
Found by: a model's reading of the fix of [C21](C21-older-run-breaks-the-chain.md), and then on processes.

## How it showed

The site lost power, and a tower with the run before came back first. A host followed it, and was killed again. Four segments stayed unreported, so the run was `incomplete`.
No report was lost, since the host had played none of them.

## Cause

The lineage that a stray host sets aside is only in its memory.

## Fix left

None was built. `progress` could keep that lineage, but must also say for how long the stray process ran, or a successor would call that time `down`.

## Test

`tests/cases`, case V10.
