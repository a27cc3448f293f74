# V74: `stop` can leave the last decodes unconfirmed

Status: fixed
Found by: an independent tester, a model.

## How it showed

Faults killed both towers once every slot was sent. `stop` brought them back after the last deadline, and the last decodes stayed `in_doubt`.

## Cause

The blank run of a `stop` made every node forget the stopped run's time. Readings for an earlier run follow the present run's clock, and a blank run has none.

## Fix

A blank run goes on keeping the stopped run's time, under the same votes and rules for readings. Only questions and answers about the time see that clock, so nothing
goes on air by it. A node that started later, or missed the stopped run, hears from a parent which run that was.

| Option that was not built | Why not |
|---|---|
| A tower takes the earlier start from its disk | That is one keeper's word, and its machine may have stood still along with the host's since it was saved. |
| `stop` gives the blank run a clock | It fails if the towers return after the command has gone, and towers would report on the blank run. |
| `stop` waits for the readings before it stores the blank run | The woken towers would send again, and a host that is away gets none. |

## Cost

After a `stop`, nodes ask each other the time once a second, as they do after a run that reached its end.
If both towers and all members restart after a `stop`, nobody with a vote knows which run it was, and decodes that are still unconfirmed stay so.

## Test

`tests/cases`, case V74. `FeedLinkTest.ATowerThatStartsIntoAStopConfirmsTheStoppedRunAndDoesNotAirIt` and
`FeedLinkTest.ANodeThatMissedTheStoppedRunHearsOfItOnlyFromAParent`.
