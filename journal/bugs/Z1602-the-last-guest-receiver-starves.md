# Z1602: A stand-in's last guest receiver starves

Status: fixed
Found by: a model's [trial of five million phones](../measurements/trials-0.8.md#cheap-machines), at 8434dc21. No release had it.

## How it showed

A third of 40 hosts of 6 cores were lost. From then on 2.7% of their phones' outcomes were played by nobody. Ten stand-ins ended each segment at its deadline, most with half a core or more idle.
Newcomers that used a third of their cores did not end that.

## Cause

A host dealt its guests evenly to one receiver for each core. But the first of those could play while one core was free, and the last only while all were.
The host's own phones come in waves that fill most of a frame. So the last receiver had far less time than its share needed, while the host's probe counted the idle cores as room.
Hosts of one core cannot show it.

## Fix

The guest receivers change places in that line every 24 ms, by the run's clock. They still need no word with each other, and no more of them play than there are free cores.

| One run each, on different machines | Before | With turns |
|---|---|---|
| The survivors' timed room | 6,269,003 | 6,623,208 |
| Hosts that ended a segment at its deadline, of 26 | 9.8 | 0.9 |
| Outcomes `gone` or in doubt | 8,203,704 | 1,438,816 |
| The slowest 1% of decodes, after the segment's end | 888 ms | 492 ms |

The second run's machines had 6% more room, so part of the gain may be theirs. Receivers that take guests from one common list would need shared, writable state, and were not built.

## Test

`GuestReceiverTest.TheyTakeTurnsAtTheOnlyCoreThatIsLeft`.
