# J261: As many receivers as `run` accepts take over 2 segments to resume

Status: fixed
Found by: the fixer of tests that fail by luck, who is a model.

## How it showed

Case H14 failed beside a process that took a third of its cores: 400 receivers took 3 segments of 100 ms. We first blamed that process.
Then we had the host log each resumption, and killed all its receivers eight times, on cores of their own in a busy machine. The promise is 200 ms.

| Cores | Receivers on each of two hosts | The limit | Slowest resumption of each kill, ms |
|---|---|---|---|
| 6 | 400 | 619 | 94 to 121 |
| 6 | 700 | 630 | 185 to 234 |
| 2 | 150 | 382 | 71 to 130 |
| 2 | 300 | 367 | 164 to 367 |

## Cause

The limit let the starts fill a third of two segments, and guessed that the exits take as long again. A restart really takes about 2.8 times its
starts on six cores, and 4.5 on two, where the other host's receivers hold part of them. So there was no slack on six, and too little time on two.

## Fix

The starts may fill an eighth. That leaves a factor of 1.8 on two cores, and 2.8 on six. A model of the other load was not built: on a cluster, a host cannot know what
shares its machine.

## Cost

With segments of 100 ms a host gets about 235 receivers on six cores and 135 on two, unless the run is forced. With segments of 1 s it is ten times that.

A tester of this fix found the limit two to three times too low for a host of one core. It refuses 40 receivers at segments of 66 ms or less, and
forced runs at 33 to 50 ms resumed in time. The table shows why: on two cores a restart took as long as twice its starts one after another, so the limit had
halved what one core can do. It now allows one core as many as two. With segments of 50 ms and five kills each, on one core of a busy machine:

| Hosts on the core | The limit before | Resumed in time | Did not |
|---|---|---|---|
| 1 | 16 | 40, 60 | 80, 120 |
| 2 | 20 | 40, 80 | 60, 120 |

## Test

`Sizing.LeavesSlackBeyondTheSlowestRestartThatWasMeasured` and `Sizing.AllowsOneCoreAsManyRestartsAsTwo`. In `tests/cases`, cases H14 and J81 now go on after a refusal, with the number that it advises.
