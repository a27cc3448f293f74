# L79: A flag headed `loss_marker` or `retry_failed` is not taken for a mark

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

`seq,retry_failed`, with a row for every packet, read 0 lost for 1,500. Release 0.4.0 refused it.

## Cause

A flag passed if any part of its heading spoke of a marker, retry, duplicate or key frame.

## Fix

The whole heading must now say so, or its last part after a dot. A list of words of loss would miss the next one in
silence.

## Cost

A harmless flag under a rarer heading needs `where`, as it did in 0.4.0.

## Test

`tests/cases`, case L79. `Traces.AFlagIsHarmlessOnlyByItsWholeHeading`.
