# KA21: Planning looks hung

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

The LTE stadium with `drift_db = 3` and `drift_s = 0.1` planned for over a minute on one core, and said nothing for 30 s of it. `ladder` and `advise` never said anything.

## Cause

Progress showed only between a search's steps. One certificate can take minutes, and the headrooms and the cap told nothing.

## Fix

While a command plans, a thread tells the time so far whenever no progress has shown for ten seconds. That covers every stage.

The work is bounded by counts: of a certificate's paths, of the attempts at a budget, and of a search's steps. A limit of time was not built,
since two machines would then make different plans. Such plans are as slow as they were, and the manual names them. Under that drift,
nearly three quarters of the time goes into drawing each path's 20 spells.

## Cost

None.

## Test

Case KA21.
