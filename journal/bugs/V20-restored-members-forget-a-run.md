# V20: After the members are restored, the latest run cannot be fetched

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

- Harm: acknowledged reports are out of reach without the run's own directory, and never expire. Promises: B10, D10, D33, D146.
- Steps: run A, and back up the three members. Run B, and lose its operator. Restore the members.
- Figures: `--list` lacks B, and `--run B` finds no such run. A plain fetch exits 0 with A's `kept`. It names A, and gives no warning.

## Cause

Only the store had the settings, without which nobody can read the reports.

## Fix

Towers give each run's settings to the collectors, which keep them until the run expires, and pass them on to each other. `--list` and a fetch add the runs
that the collectors have reports of, and that the store neither has nor has deleted. Such a run is whole once a directory has all the plans that are left, so it expires too.
One that never reached its end counts as over once a tower has recorded its end, or the store has begun another. At first it did not, and so could never be whole,
and its fetch pointed to `--list` as if that lacked it.

A restore cannot make an older run pass for the last one begun: the key `begun` ends with its generation, as `StoreClientTest.SaysWhetherARunWasBegunAfterOneThatItLacks` checks.

| Option that was not built | Why not |
|---|---|
| Towers give the settings back to the store | It covers only the latest run, and a run's key decides what is on air |
| The settings as one more report | They can take megabytes, and every look at the incarnations would read them |

## Cost

Nine more links, and a file for each run on each collector. Plans that went with the store are gone, so the copy has every outcome but reads `incomplete`:
nothing shows any more that what aired was stored.

## Test

`tests/cases`, cases V20 and V20b.
