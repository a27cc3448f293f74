# J34: A freeze goes unnoticed if no peer tells the time before the run ends

Status: fixed
Found by: the fixer of the rules of absence, who is a model.

## How it showed

Hosts were frozen with their clocks for 1.15 s near the end, and the towers stood still until after it. 1,600
outcomes of segments that lay wholly within the freeze were on time, 2 times of 2. With the towers running
there were none. The death of the host before an answer does the same, which is J110.

## Cause

It is what H9's fix leaves. A layer was on time unless a later answer showed a leap, so silence counted as proof.
In this case the two hosts also answered each other, and agreed, since they had frozen together.

## Fix

The burden of proof is turned round. A layer counts only if a reading of the run time, taken after the decode and
traceable to the operator or a tower, shows that it met its deadline. A batch without one says so, a later mark can
supply it, and until then its outcomes are `in_doubt`. The operator now tells the time to hosts on its own machine too,
so towers that are dead at the end leave nothing in doubt. [confirmed-deadlines.md](../decisions/confirmed-deadlines.md) has
the design and the options that lost.

It was first left open because both cures that came to mind seemed to fail: held batches would leave a host that is
cut off unreported, and a later mark would come after the verdict. The second is harmless once a missing mark means
doubt and not success.

## Cost

One more link from `run` to each host of a local run, and up to one more question on it for each segment. A batch
that is sealed with no reading has 20 more bytes, and needs a mark. A host's restart adds one mark. `run` waits up to
6 s for a reading. A host that is cut off and then loses power leaves the 2 s that it played from its lead in doubt.
None of this was measured. A freeze of under 50 ms is still not seen.

## Test

`tests/cases`, cases J34 and J110. The `TimelinessTest`s,
`HostRunTest.WhatNobodyConfirmedSaysSoAndAReadingAfterTheRunIsReported`,
`Vote.APeerConfirmsNothingIfItLagsOrDoesNotOutvoteThoseAheadOfIt`,
`VerdictTest.LayersAreInDoubtUntilAReadingOfTheirHostsClockShowsThemOnTime`.
