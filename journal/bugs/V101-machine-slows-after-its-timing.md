# V101: A machine that slows after its timing misses while others have room

Status: fixed
Found by: a model's reading.

## How it showed

[S550](S550-timed-while-the-neighbour-idles.md) left it over. A rented core is up to twice as fast while its neighbour idles. In the case, two busy processes join one of two hosts at air time, and its phones miss.

## Cause

Phones were dealt once, and no timing bounds a machine's later speed.

## Fix

Each host [probes its speed](../decisions/speed-probe.md) four times a second, and [stand-ins](../decisions/stand-ins.md) play what it has no time for. The head start covers the second that this takes.
The crowd is [sized to leave them room](../decisions/spare-room.md).

## Cost

On two machines, `--fit` takes half of the crowd that it did. From four on it takes more.

## Test

Case V101.
