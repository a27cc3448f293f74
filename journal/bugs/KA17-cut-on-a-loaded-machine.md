# KA17: On a loaded machine, a plain cut was `in_doubt`

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

`absences.toml` ran five times at once on two cores, beside a compiler. In each run, 2 to 7 segments of its cut of 4 s were `in_doubt`. Each run was also `broken`, so the machine was past its limit.

## Why it may be no bug

A host that waits for a CPU through most of a silence has no claim: see [J100](J100-overload-lengthens-a-cut.md). It may not have read what came, and may have missed those segments without the cut.
To call it `cut_off` gave a false `kept` there. That this rule made the doubt is by reading, and was not traced in the batches. The product is unchanged.

## Test

`ContactLogTest.SoDoesALongSilenceInWhichItWasBusy`.
