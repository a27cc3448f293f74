# V10: A host that dies again while it follows an older run leaves its gap unreported

Status: fixed
Found by: a model's reading of the fix of [C21](C21-older-run-breaks-the-chain.md), and then on processes.

## How it showed

The site lost power, and a tower with the run before came back first. A host followed it, and was killed again. Four segments stayed unreported, so the run was `incomplete`.
No report was lost, since the host had played none of them.

## Cause

The lineage that a stray host sets aside is only in its memory.

## Fix

The host copies `progress` to `progress-set-aside` before it follows the older run, and removes that once it has begun in its own or hears of a later one.
A successor takes up the chain from there, and its record says that a stray process came between. Nothing says for how long, so the gap is in doubt, like one in which the feed had failed.

Leaving `progress` alone while astray would spare the second file. But a crash in the older run would then be put down to the newer.

## Cost

The whole gap is in doubt, however long the host then stayed dead. Before, others could prove it `gone` from most of a long one.
On a full disk the copy fails, and the gap stays unreported.

## Test

`tests/cases`, case V10. `Lineage.NorDoesADeathInThatEarlierRun`, `GapsTest.AProcessThatFollowedAnOlderRunMeanwhileWasFailedByItsFeed`.
