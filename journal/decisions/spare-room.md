# How full machines run when phones can move

## The problem

On [48 rented hosts](../measurements/where-time-goes.md), `--fit` took a third of what `simulate` sustained, since it had to distrust every machine. And a few slow machines had all the misses of a larger crowd,
although their timings had foretold it. With [stand-ins](stand-ins.md), a crowd should fill 80% of ten machines or more, and outlive a tenth of them.

## The rules

Survivors on separate machines [now count for a tenth less](trusting-a-reading.md) than below, and a lucky timing is capped.

| Question | Chosen | Rejected |
|---|---|---|
| Whose timing counts | Each machine's own, where phones can move | [The slowest tenth's](dealing.md#luck-in-a-timing). It deals a machine at that tenth as much as the fastest, so that one is fullest. It stays for `--stand-ins never`. |
| Which machines may be lost | The largest | Average ones. Then only some losses of a tenth are survived. |
| What is accepted | 95% of the survivors' room, and at most 85.5% of any machine's | Applying the default only to `--fit`. One crowd would then be both too large and accepted. The price is that two machines are now refused above 47%, where it was 80%, unless `--survive 0` is given. |
| What `--fit` takes | What still fits if the largest machine has half its speed | Three fifths, as before, which is 51% of ten machines. Or all that is accepted: see below. |
| How many a share is | Rounded down, unless within 0.4 of the next, and at least one | Rounding up, which fills eleven machines to 78%. Rounding down takes 0.33 of six for one. |
| When the deal is even | Below a fifth of the least room | Half, as without stand-ins. The crowd fitted to two machines was then dealt evenly, and a fault test failed. |
| Who gets the head start | A crowd that would be heavy after the loss | One that is heavy now. Two unequal machines would get none, and V101 needs it. |

Under `always`, the share is of the hosts. If those have one machine, no move mends a lucky timing, so the old margins stay as well.

We first allowed for a machine at three fifths of its speed. But one core went from 17 to 30 µs a phone within seconds, which would have left case V101 almost no slack. With a half, two machines get the crowd that one alone would.

## Ten machines

Ten hosts had a vCPU and a receiver each, on a busy machine, so their speeds varied together with its load. Kestrel Arena had 1,040 slots and 14 segments. A fault began after 4 s. Each row is one run.

| `--fit` | Fault | Phones | Of the timed room | Missed | Verdict |
|---|---|---|---|---|---|
| As chosen | None | 397,000 | 79.6% | 0 | `kept` |
| | One host is killed | 302,000 | 76.0% | 0, and one segment of its phones in doubt | `kept` |
| | One of nine gets a busy neighbour for 8 s | 348,000 | 77.5% | 0 | `kept` |
| With almost no allowance for luck | None | 275,000 | 80.4% | 0 | `kept` |
| | One host is killed | 277,000; 300,000; 339,000 | 80.3%; 80.6%; 82.4% | 36; 5,459; 17,810 | `incomplete` each time |
| | A busy neighbour | 339,000 | 82.5% | 101,148 | `broken` |

Just after the first run, an overloaded crowd without stand-ins had 498,000 outcomes played a second, and the timed room was 499,000. So that is what they really carry.

**Equal machines are filled to 81% or more, but these missed 80% by 0.4 to 4 points.** The fastest of them is more than a tenth of the room. The last rows reach 80%, and do not survive. They ran while the machine's
load varied more, so they overstate what the allowance gains. We kept it, since a crowd that does not outlive the loss is the worse miss. With 50 machines the allowance is only 1%, and **whether that is enough has not been tried.**

## Ten machines of three cores

`bench/crowd-trial --machines 10 --segments 25 --kill 12` divides a quiet machine of 32 vCPUs. The shares are of what `simulate` sustained on the hosts' 30 just before, and a rehearsal carries about 5% less than that.
Each row is one run, and all were `kept`.

| `--fit` | Phones | Of `simulate`'s | Missed | The dead host's phones that nobody played, in a segment |
|---|---|---|---|---|
| As it is, with the worst of three trials | 402,000 | 72% | 4,972 | Not counted |
| As it is | 458,000 | 73% | 18,957 | None to 10,790 |
| Forced | 453,719 | 81% | 134 | Not counted |
| [An allowance of at most 2.5%, and trials three times as long](../patches/spare-room-smaller-allowance.patch) | 453,000 | 66% | 4,760 | None to 2,985 |
| The same | 455,000 | 78% | 724 | 7,000 to 26,000 |

We had guessed that the timings were noisy. But longer ones spread as widely, from 49,000 to 75,000 phones a machine, so these vCPUs really differ from second to second.
**So 80% is still missed, and even at 73% the loss was not wholly made up:** [Z1500](../bugs/Z1500-stand-ins-offer-less-than-sizing-counts.md). The smaller allowance would make that worse, and was not kept.
