# KA17: On a loaded machine, a plain cut was `in_doubt`

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

`absences.toml` ran five times at once on two cores, beside a compiler. In each run, 2 to 7 segments of its cut of 4 s were `in_doubt`. Each run was also `broken`, so the machine was past its limit.

## Why it is no bug

The same run was made on one core, beside busy loops, once each:

| Loops | Of the cut, `cut_off` | `in_doubt` | `missed` after it |
|---|---|---|---|
| 4 | 6 | 0 | 0 |
| 10 | 6 | 2 | 0 |
| 20 | 0 | 7 | 2 |
| 34 | 0 | 7 | 11 |

Without load, the cut costs 4 segments. With 10 loops the batches claim the cut, and the two in doubt were lost while the host's links came back. With more, they claim only that it was partly away:
a host that waits for a CPU through most of a silence may just not have read what came, and it went on missing afterwards. To call it `cut_off` gave a false `kept` in [J100](J100-overload-lengthens-a-cut.md).

The third promise needs enough CPU, and overload must count against the share. The product is unchanged.

## Test

`ContactLogTest.SoDoesALongSilenceInWhichItWasBusy`.
