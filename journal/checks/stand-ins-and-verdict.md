# Stand-ins, the verdict and retries, tried from outside

A model that had written none of this tried to break e09af1e2 on the real programs. Its runs spanned half an hour, and it began the fixes halfway. It looked for a lost, doubled or falsely timely outcome, a false `kept`,
a needless `broken` or `incomplete`, phones that stay out or do not go home, and a crash or a hang. Runs had four cores, often up to four runs at once, on a busy machine.

**No outcome was lost, doubled or falsely timely, no run was falsely `kept`, and no node crashed or hung.** It found these:

| Finding | Now |
|---|---|
| A stalled cohort of a slow host stays `missed`, beside a stand-in's timely decode | Fixed: [Z1700](../bugs/Z1700-handed-over-cohort-is-not-retried.md) |
| If all collectors lag by half a second, no phone ever moves | Fixed: [Z1701](../bugs/Z1701-stand-ins-fail-when-all-collectors-lag.md) |
| Guests wait for a receiver that crawls | Open: [Z1702](../bugs/Z1702-guests-wait-for-a-receiver-that-crawls.md) |
| A dip in a speed withholds room, as another trial showed | Fixed: [Z1703](../bugs/Z1703-a-dip-withholds-room.md) |
| A third of 100 hosts that vanish leave a run of 30 segments `incomplete` | `kept`, with [previews](../decisions/previews.md) |

## Under the checker

All had `--stand-ins always` and at most 720 phones, and the judge held every outcome against `simulate`.

| Runs | What struck |
|---|---|
| 4 | `check random`, seeds 1701 to 1703 and 1706, for 70 segments: plain, entangled, reckless, and with 5% loss and 20 ms of delay |
| 10 | Seeded storms of kills, stale and empty disks, goodbyes, pauses, one-way cuts and lost machines, half of them beside a collector's fault. Two each had the usual crowd, segments of 250 ms, two streams with a move and `corrupt`, a process for each phone and no operator, and a deadline of 4 s. |
| 6 | A home or a stand-in that is deaf, mute or without the feed |
| 4 | A pause of a stand-in's own receiver, of its guests' receiver, of its host process alone, and of all of a home's receivers |
| 5 | All collectors wiped with no operator, their disks or a stand-in's hanging, 150 ms between all nodes, and 15% loss |
| 4 | A machine lost before the first segment, in the last, after the last, and with segments of 5 s |
| 2 | A host that joins on air and then carries everybody, once with no operator and two collectors wiped |
| 7 | Both towers paused beside a dead host, a host that pauses or restarts every 2 s, all hosts killed at once, a stand-in on a full or stale disk, and six losses in turn |

The judge objected twice, both times with segments of 250 ms while four clusters shared the cores: a restarted host took over 0.5 s to resume. One of those runs was `broken` for it.
That one was run again alone, and was `kept` with no objection. The other was not. With 300 ms between all nodes, the store did not start.

## With fitted crowds

Three machines had one core each, and Kestrel Arena had 43,000 to 59,000 phones. Each row is one run.

| What struck | Result |
|---|---|
| One machine of two hosts stands still for 9 s, with the usual margin and with 100 ms | `kept`, with one segment `paused`. No phone of the four other hosts missed, although their guests give way only to their own host's receivers. |
| One host is dead, and four bursts of 0.4 s take the others' cores | `kept`. 828 outcomes were retried, and none missed. |
| Busy processes take one core for 12 s | `kept`, with 277 misses |
| They take each core in turn for 3 s | `kept`, with 256 misses: Z1700 |
| A host stands still, with segments of 250 ms and 16,900 phones | Its phones were out for 0.75 s. The run had `--best-effort`, and a group fell short. |
| A stand-in's own receiver crawls | Z1702 |

`bench/stand-in-trial third` ran once, with 100 hosts on 8 cores and the 39,000 phones that `--fit --survive 0.34` gave. It was `kept` with no excuse. Of 4,680,000 outcomes, stand-ins played 1,454,310,
and 390 were unlike `simulate`: one segment of one killed host. The kills were due before a seal, and only that host lost its batch, so the others probably came late.

## Commands and replays

| Tried | Result |
|---|---|
| `add-hosts` on air, two kills, `--replace`, more kills, and a fetch of both runs | Each phone counted once. The new hosts stood in, and had phones in the next run. |
| `stop` while one host had said goodbye and another stood still | `incomplete`, as a stopped run must be |
| A host that hangs to the end, is written off, and then wakes | `kept` each time, and its own account replaced the doubt |
| 38% absent, with two streams, a move and `corrupt` | The share with replays equalled that of `simulate` in every digit, for all four audiences |
| `replays.db` with flipped bits, cut short, empty or a directory, and four reports at once | The same shares |

## Seen, and left

- **Case V101 was unsteady on a busy machine.** It failed in none of 15 runs of e09af1e2, in 2 of 11 of a later program without these fixes, and in 6 of 28 with them.
  With the fix of Z1600 too, it failed in 1 of 12. Wherever we looked, the slowed host had handed over too few phones, or too late. The last cause was [Z1704](../bugs/Z1704-an-old-contest-hides-new-rivals.md).
- Guests are played only on whole blocks. So if neither tower sent some slot, all of a dead host's phones are `off_air` for that segment, where nearly all of a live host's decode.
- A receiver that is stopped moves no phone. Its own are `paused` for as long as that lasts.
- A host that sleeps through `stop` can leave doubt in the segment after the last that aired.
