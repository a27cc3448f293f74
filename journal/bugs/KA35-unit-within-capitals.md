# KA35: Sizes in kB are read as bytes if the unit lies within capitals, or follows a year

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

Under `BASEKBPERSEGMENT` or `# Final 2024 kB per segment`, a layer of 300 kbit/s was planned a thousand times too small.

## Cause

Only words were judged, and no list of them is complete.

## Fix

The values are judged too. A table with any words of its own must say "bytes" if its video has under 4 kbit/s. With the letters of a unit anywhere in
them, that holds up to 100 kbit/s, which is 100 Mbit/s in kB. A table with only the manual's headings, or none, is in bytes as the manual says.

## Cost

A tiny made-up video with a title needs the word.

## Test

`tests/cases`, case KA35, and `SizesTable.TinySizesUnderAnyWordsMustSayBytes`.
