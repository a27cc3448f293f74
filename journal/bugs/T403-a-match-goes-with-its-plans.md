# T403: A whole match cannot be fetched again once one more run has begun

Status: fixed
Found by: an independent tester, a model.

## How it showed
After a run of 5,400 segments and a short one, the match was not listed, and none of its 10,800 outcomes could be fetched.

## Cause
To make room, the store deleted the run's key and settings with its plans.

## Fix
A record of deletion can cover the plans alone. The rest goes when the run expires.

## Cost
The store keeps such a run's settings for longer.

## A copy without plans
It had every outcome, but read `incomplete`. Plans follow from the settings, so a fetch now makes the dropped ones again, and keeps each whose digest a host has heard.
That takes as long as the towers' planning did, and needs the run's video. Case T403 shows it.

## Test
`StoreClientTest.ARunOutlastsItsPlans`, and the model in `kept_runs_test.cpp`.
`collection_test.cpp` holds a real store and real collectors against a model, through seeded runs, fetches, stops, goodbyes, late reports, write-offs, backups and restores.

This cured the planted bug `next-run-deletes-plans`, so CI failed at 773f661b. That patch now hides its deletion too.
