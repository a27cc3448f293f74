# V101: A machine that slows after its timing misses while others have room

Status: open
Found by: a model's reading.

## How it showed

[S550](S550-timed-while-the-neighbour-idles.md) left it over. A rented core is up to twice as fast while its neighbour idles. In the case, two busy processes join one of two hosts at air time, and its phones miss.

## Cause

Phones are dealt once. A machine with no other like it is judged by its own timing.

## Fix

None yet. No timing bounds a machine's later speed, and halving every lone machine's room would refuse crowds that fit. Moving phones between hosts on air was not tried.

## Cost

None.

## Test

Case V101, which is expected to fail.
