# J223: A tie between ledgers leaves a fetched run without a plan that was aired

Status: fixed
Found by: a fixer of the store, who is a model, while checking the proof of [K7](K7-tied-ledgers.md).

## How it showed

After a run, two ledgers disagreed about a segment and the third was wiped. A fetch into a new directory lacked that plan, and was `incomplete`.

## Cause

The store cannot settle such a tie, and keeps both values. Nothing read them, although each host's report has a digest of the plan that it heard.

## Fix

A fetch reads both values. If the hosts heard exactly one plan and it is among them, the directory gets it. Only a confirmed plan goes on air, so that
is the committed one. The store's key stays undecided.

## Cost

One more read for each undecided segment.

## Test

`tests/cases`, case J223.
