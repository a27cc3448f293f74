# V12: Before Linux 6.15, a host's restart under heavy loss can leave a run `incomplete`

Status: open
Found by: a model's reading of the fix of [C50](C50-restart-on-a-lossy-network.md), and then on processes.

## How it showed

Case C50 ran four times with `TCP_RTO_MIN_US` refused. Three were `kept`. In one, five segments were in doubt, since no collector was known to have been there.

## Cause

Not traced. Each lost packet then costs 200 ms, so a few in a row outlast the 0.8 s for which a tower waits for a collector's answer.

## Fix left

None was built. A tower could ask the collectors over UDP, and repeat the question itself.

## Test

`tests/cases`, case V12, which shows it only now and then.
