# C1: With a long spread, a restarted tower resends old slots while new ones go off air

Status: fixed
Found by: an independent tester of the core under load, who is a model.

## How it showed

With a spread of 15 s, one tower restarted and the other died a second later. One was up all the time, yet 906 outcomes
were `off_air`.

## Cause

A tower that starts has what is left of every block on air to send. It sent that block by block, at twice the air's
speed. This took longer than the lead, so the first slots of new blocks expired behind slots that had seconds to spare.

## Fix

Of the bundles that are due, the first on air goes first. The air takes slots no faster than the tower sends them, so in
that order none expires in the queue. It also covers a tower that was paused or lacked plans. Streaming only from the
present was rejected, because hosts may lack the older slots too, if the other tower died earlier.

The send log no longer assumes that bundles leave in the order of their numbers.

## Cost

While it is behind, a tower looks at each open block for each bundle. Not timed.

## Test

`tests/cases`, case C1. `Towers.OneThatIsBehindSendsNewBlocksBeforeTheSlackOfOldOnes`.
