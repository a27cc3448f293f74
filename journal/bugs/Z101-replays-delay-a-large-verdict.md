# Z101: Replays delay the verdict of a large crowd that loses many hosts

Status: open, with no case
Found by: a model's [trial on 57 machines](../measurements/where-time-goes.md), at 084e8ae8.

## How it shows

Of 48 hosts with 5,000,000 phones, 16 were destroyed after 25 segments of 60. The verdict came 282 s after the last deadline. Without the loss it takes 6 s.

## Cause

The operator's 8 cores replayed the 60 million outcomes of the 80 lost cores. The rounds that it began on air had stored nothing when the run ended.

## Why it is open

[Replay](../decisions/replay.md) has the options. [Stand-ins](../decisions/stand-ins.md) now leave at most two segments to replay, while they have room.
That crowd was forced and would have left them little, so the delay remains where more is lost than `--survive` allowed for, or with `--stand-ins never`.
It has no case, since it is a matter of speed and needs that crowd.
