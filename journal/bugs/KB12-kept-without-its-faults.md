# KB12: A run is `kept` although its faults did not strike

Status: open
Found by: a model's reading of e09af1e2.

## How it shows

A scenario kills a host whose supervisor does not answer. The first line says "kept, but 1 fault was not tried", while the JSON's `verdict` and the exit status say only `kept`.

## Why it is open

The verdict is true of what happened, but a script cannot see that the drill was left out. To call it `incomplete` would also hit every run whose operator leaves before the last fault, which the manual allows.
The verdict would have to know an order that went unanswered from one that was never due to be given. It was not tried.

## Test

`tests/cases`, case KB12, which is expected to fail.
