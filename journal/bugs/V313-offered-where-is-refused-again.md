# V313: The offer for a loss of -1 leads to a second, false refusal

Status: open
Found by: a model's test of 1033be44.

## How it shows

Counts are headed `sent,lost`. With the offered `--where 'lost=!none'`, `fit` says that the file "is not headed just sent, lost and received".
With `--column sent=sent,lost=lost` too, it reads them. Promise: D145.

## Why it is open

No fix was tried, for lack of time. The likely cause is that a column which `where` names is left out when the headings are matched.

## Test

Case V313, which is expected to fail.
