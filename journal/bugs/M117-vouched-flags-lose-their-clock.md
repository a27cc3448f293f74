# M117: Flags of a sender with a slow spell are read only without their times

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Flags came 200 a second, and 50 a second for 100 s. They are refused, also with `skips`. The `where = { 1 = "!none" }` that the refusal
offers replays outages of 400 ms as 133 ms, and the plan takes 116 slots for 135.

## Cause

A slow spell looks like missing rows, and a column that `where` names is no clock.

## Fix

A time that `where` vouches for is never refused, but still gives the rows their lengths. The outages last 400 ms, and the plan
takes 135 slots. Following it blindly would stretch one arrival over each pause of a logger, which thins out the losses. So a
silence counts only after a loss, and is cut out otherwise.

Three more readings lost the times in the same way:

- `skips` named a column of numbers, and the time beside it went unread.
- Whole ms beside flags, under a heading such as `arrival`, passed for a total of bytes.
- A slow spell that a fast one made up for passed for a delay, which replayed 2 s as 1 s. A long delay must now come at once and
  end in a burst.

## Cost

The file is still refused at first, since rows that are missing like clockwork look the same. A clock that is set forward just
after a loss lengthens that outage.

## Test

`tests/cases`, case M117. In `ReplayByTime`: `WholeFlagsFollowTheirTimes`, `APauseAmongWholeFlagsCountsOnlyInAnOutage` and
`ASlowSpellThatIsMadeUpForIsNoDelay`.
