# V410: A brief pause, or a brief wait for the feed, erases a slow start

Status: fixed
Found by: a model's test of 11b067f0.

## How it showed

A restarted host was stuck in its start for 3.5 s, and then paused for 0.5 s. `slowest_resume` was 1, and the run `kept`. Without the pause it was 4, and `broken`.
A pause of its parents as it linked up did the same, so [V371](V371-slow-start-outlasts-the-run.md)'s false `kept` remained with segments of 200 ms.

## Cause

The count began at the end of the last pause or wait, and was first taken once the host had a clock. So it dropped the host's own delay along with the pause.

## Fix

The longest holdup before that end counts too: the longest time on air for which the loop never sat idle, less the pauses in it.

| Not built | Against |
|---|---|
| The time since the start, less pauses and waits | A wait shows only after 0.25 to 0.8 s, and a pause breaks off handshakes. That idle time is not the host's, and is over two short segments. |
| The sum of all busy time | On a busy machine it grows with the length of a cut, so a mere cut would break the run. |

## Cost

No pause or cut now excuses a start that is slow by itself.

## Test

Case V410. `ContactLogTest.APauseIsLeftOutOfTheHostsOwnDelayAndTheHoldupAroundItIsNot` and `AWaitForAGuideKeepsTheHoldupBeforeItAndAddsNoneOfItsOwn`.

## What remains

By reading, the count can still be too low in two ways. Of several holdups before a pause or a wait, only the longest counts. One that begins in a long wait is part of that wait.
