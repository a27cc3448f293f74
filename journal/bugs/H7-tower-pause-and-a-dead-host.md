# H7: A short pause of the towers makes a dead host present

Status: fixed
Found by: an independent tester of the hosts and the feed, who is a model.

## How it showed

The only host was dead, and the towers paused for 1.15 s. It had 400 misses as `off_air`.

## Cause

A tower vouched only for slots that left with 1 s to spare, and took its own pause for a silence of others.

## Fix

It lists late slots too, and they prove the absence of hosts that were away. Its own brief pause does not
count as quiet.

## Cost

A field in the tower's record.

## Test

`tests/cases`, case H7. `Excuses.NorDoesABriefPauseOfTheTowersWhileHostsAreAway`,
`MissingSlots.AlsoIfTheTowerSentThemLate`.
