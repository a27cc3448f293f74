# L23: The multicast sender does not stop if its file grows or is replaced

Status: fixed
Found by: an independent tester of the library and outputs, who is a model.

## How it showed

After an append, or a rename over the file, the sender still said `Sent`, with status 0.

## Cause

It only compared each piece with its first reading, through the file that it had opened.

## Fix

It also looks at the size and the time of writing under the file's name, before each segment and at the end.

## Cost

A mere `touch` stops it too.

## Test

`tests/cases`, case L23.
