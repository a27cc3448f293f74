# S322: `run` accepts a lone phone that misses every segment

Status: fixed
Found by: an independent tester of the cohorts and the shuffled code, who is a model.

## How it showed

Two phones, each with its own receiver, had a dense layer of 8,000 packets and a margin of 50 ms. `run` accepted them, and all ten outcomes were `missed`.

## Cause

Sizing timed the dearest phone at 12 ms. That phone had ample scratch, pages that were already mapped, and rows that another phone had drawn. A lone phone has none of these.

## Fix

Sizing times it as the first phone of a fresh receiver, and with lean scratch if any receiver has only one. It then read 43 ms, where the real run's median was 41.

One phone's time varies by more than the fifth that is kept as slack. So this very run, at the edge, was still accepted once, and missed three of ten.

## Test

`Sizing.RefusesAPhoneThatOutlastsTheMarginOnlyWhenItIsAlone`. It covers the rule, and not the timing.

## What remains

Encoding was [V61](V61-towers-not-timed-on-peaks.md). A phone or a first segment at the very edge belongs to [KA10](KA10-accepted-crowds-miss.md).
Nodes that restart from outside outrank a cohort as in [S321](S321-a-short-cut-piles-waves-up.md).
