# K16: The recipes read an outage too short, or drop a dead end

Status: fixed
Found by: an independent reader of the journal and the manual, who is a model.

## How it showed

With ping's own link down for 8.2 s, the recipe read 6.0 s. With a dead end, tshark's read 601 of 2,504 for 1,097 of
3,000.

## Cause

Requests wait in the kernel's queue for the link, and are answered seconds late. The recipe for tshark did not say how
long the walk was.

## Fix

The line for ping keeps only the replies within 100 ms, and so does the refusal of a raw log. No timestamps are needed,
as had been thought: each reply has its round trip. The recipe for tshark records for a set time, and prints `sent`.

With a real ping between two namespaces, and the link down for 8 s, the old line read 6.1 s and the new one 8.0 s.
The new lines for tshark were not run on a real capture.

## Cost

On a path slower than 100 ms the pattern must be widened, or the trace loses too much.

## Test

`tests/cases`, case K16, runs the lines of the manual on made-up logs.
