# Z1600: A host whose core is halved keeps more phones than it can play

Status: fixed
Found by: a model's [pilot on rented machines](../measurements/trials-0.8.md#pilots), at e09af1e2.

## How it showed

A neighbour took half of a host's one core, 3 ms at a time. Both hosts that were struck so kept a backlog throughout, and missed in five and seven segments in a row, although others had room.

## Cause

The host scaled its room by the share of the core that it could get. One had a room of 24,823 phones on 0.87 cores and got 0.38, so it read 10,800. It had 10,500 seats and time for about 10,200.

- The host's own process and its receivers' wakes do not shrink with the core, and a rival cools the caches.
- A host takes seats back at its luckiest reading, and gives them up only once the median is below them.
- It sheds extra only if it reads less than its seats. At just above them, nothing ever drains a backlog.

So the fault needs a load a little below half of the room, which is what `--survive 0.34` leaves on few machines.

## Fix

Beside rivals, what is left of the cores is worth less the less it is: 97% at four fifths, and 79% at a half. An undisturbed host, a lowered quota and a rival that gives way read as before.

| Not built | Against |
|---|---|
| Shed while there is a backlog | A backlog depends on the phones' losses, which may steer no move. |
| A fifth less whenever there are rivals | Noise around that threshold would take room from full machines. |

## Cost

A disturbed host hands over more phones than it must.

## Test

`Gauge.AHalvedCoreIsNotOverrated`.

Fifteen rented hosts of one core had 165,000 phones for 36 segments, and five were halved for 26 s. The program was 6740e5fe, without and with the fix, in turns.

| | Missed | Stood in | Verdict |
|---|---|---|---|
| Without | 79,006 and 57,689 | 229,344 and 445,048 | `broken` twice |
| With | 1,888 and 13,042 | 509,045 and 704,417 | `kept` twice |

The misses that are left are not traced. The slowed hosts were done in time, but the seats that each handed over swung by a third from segment to segment.
Three hosts on one larger machine could not tell the two programs apart: twelve runs missed 4 outcomes in all, with the fix.
