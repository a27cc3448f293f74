# V313: The offer for a loss of -1 leads to a second, false refusal

Status: fixed
Found by: a model's test of 1033be44.

## How it shows

Counts are headed `sent,lost`. With the offered `--where 'lost=!none'`, `fit` says that the file "is not headed just sent, lost and received".
With `--column sent=sent,lost=lost` too, it reads them. Promise: D145.

## Cause

The reader counted the known headings against the columns that nothing had read yet. `where` had read one.

## Fix

It asks whether each unread column is one of the counts.

## Cost

A file whose further column happened to even out that count must now name its counts, as it must without `where`.

## Test

Case V313.
