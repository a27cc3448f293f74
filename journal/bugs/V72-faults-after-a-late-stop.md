# V72: After the last block, `stop` does not end `run` or its faults

Status: fixed
Found by: an independent tester, a model.

## How it showed

`run` waited for a host that had lost its disk. `stop` exited 0, and `run` killed both towers 4 s later.

## Cause

With nothing on air, `stop` claimed no serial, and only towers told `run` of a stop.

## Fix

`stop` then claims the towers' serial. A supervisor takes no more orders for a serial that `stop` has claimed, and tells `run` so.
`run` does not take a host's word for it: see T314.

The first form failed case T507 in CI at 773f661b. By reading, a supervisor that `stop` reached late got only the claim, and not the request to lift its fault.
Every order of a `stop` now asks for that.

## Cost

None, since [V163](V163-stop-just-before-air-time.md).

## Test

`tests/cases`, case V72.
