# Z1700: A cohort that was kept from its core is not played again once a stand-in has its phones

Status: fixed
Found by: [a model's test of stand-ins](../checks/stand-ins-and-verdict.md) at e09af1e2. No release had it.

## How it showed

Three hosts had a core each, and a fitted crowd with a margin of 100 ms. Four busy processes took each host's core in turn, for 3 s. In two of those three spells 128 phones
were `missed`, although a stand-in had decoded all of them on time. The verdict counted no retry.

## Cause

Two rules met. A cohort that loses its core is put back, and played again after all other phones. A slow home skips the places that stand-ins have taken, and by then those
were nearly all. So it skipped the cohort too, whose late try then went before the stand-in's decode. The very stall that made it late is what made the host hand it over.

## Fix

A home repeats what it has put back, whoever has the place now. That is at most one cohort for each receiver and stall.

The other way was to void such a try, and let the guest count. It would also help a home that never gets its core back. But a late try at home would then no longer always
count, and the verdict would rest on the host's word for why it was late.

## Test

`GuestReceiverTest.AHomeRepeatsACohortThatWasKeptFromItsCoreEvenAfterHandingItOver`.
