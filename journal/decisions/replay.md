# Replaying absent outcomes

A share leaves out the phones that were absent, and absence is inferred from evidence that can be missing. Two rounds of fixes each left
new ways to a false `kept`. For [V14](../bugs/V14-volume-rolled-back-to-a-cut.md) there is even a proof that no rule can tell the two
histories apart. So the figure that users act on must not rest on that inference.

## Options

| Option | Against |
|---|---|
| Keep mending the rules | It cannot end, by that proof. |
| One rule: excuse two segments after any silence | An overloaded or crashing host could fall silent and be excused. By a search of the tests it would also disturb up to 192 of 415 cases, 44 of 92 schedules and 9 of 29 planted bugs. |
| Excuse nothing | Sound, and it would let 1,300 lines go. But one restart among two hosts costs a run of 30 s about 3%. **Kept as a figure:** `needs_excuses`. |
| Replay, and add only the misses to the share | Biased, since the hits would be left out. It also makes absence depend on the decode. |
| Replay, and count the results as outcomes | A decode off the clock would count as on time. |
| **Replay into a second share, and need both** | Chosen. |

If only the second share falls short, the run is `incomplete` and not `broken`. The absence may be true, and then the promise held.

A replay finds the radio's misses. It cannot find a hidden overload or crash, since it has no clock. Only a verdict that needs no excuse
is proof against those.

## Details

- **One routine serves `run` and `report`.** The verdict notes which phones the store lacks as it reads each segment, and decodes them at
  the end if the promise needs excuses. So a copy that is fetched later, a run whose operator died and a read-only copy all get the same
  verdict. We first meant to read the segments a second time. That costs a second pass, and reports can arrive between the two.
- **The store is only a cache.** A record is checksummed together with the run, the segment and the plan's digest. Damage costs the work again.
- **The packets always carry made-up bytes.** The design had the real video, and other bytes where its files are away. No outcome depends on
  the bytes, so the second way is enough. They are random and not zeros, which any wrong sum would decode.
- **A segment with no stored plan counts as missed.** Nothing can be decoded, and most often nothing was sent.
- **Runs of 0.7.0 and earlier are not replayed,** since they keep their verdicts.

## On air

The verdict would otherwise have to decode all of a match's lost hosts at its end. So `run` fills the store every 10 s.

- It starts with the first trouble that the operator sees. A calm run reads nothing and starts no thread that could compete.
- Its threads have the scheduler's idle class, and at most a quarter of the cores.
- It does not ask whether the promise will need excuses. If not, the waste is under 1% of the crowd's work, and asking would take a tally.
- It also replays hosts that are merely silent. A gap shows only when its host returns, and to revisit segments would take quadratic time.
- It first ran on a thread of `run`, which could hold SQLite's locks and [kept `run` from ending](../bugs/Q603-run-waits-for-idle-work.md). It is now a process of its own.

## Measured

All on a busy machine of 32 vCPUs, at 10876448.

A whole match of Kestrel Arena was written by a script: 5,400 segments with real plans, and 1,000 hosts, of which 100 are lost one after another.
That leaves 10,908,000 absent outcomes. The first two rows are three runs each, in turn.

| The verdict | Wall | CPU |
|---|---|---|
| With no replays, as format 6 | 5.4, 6.7 and 5.4 s | 19.4, 20.3 and 16.8 s |
| With all but the last 20 s in the store, as `run` leaves it | 6.3, 6.7 and 5.8 s | 22.7, 21.5 and 19.0 s |
| With an empty store, on 4 cores, once | 59.7 s | 232.8 s |

So `run` gives its verdict up to 1 s later. A copy that is fetched afterwards has no store, and pays 20 µs for each absent outcome, once.
It needs 8 cores to stay within 30 s more. The store took 5.8 MB.

In a real run, 40,000 phones had two cores, and a quarter of them were down for 32 of 45 segments. The rounds decoded in idle time, and no
phone missed a deadline. The slowest thousandth decoded 600 ms after the segment's end, against 584 ms in a calm run.

### Where it falls short

At 084e8ae8, 5,000,000 phones ran on 48 rented hosts, of which 16 were destroyed after 25 s of 60. **The verdict came 283 s after the last deadline.**
It decoded 60.5 million outcomes on the operator's 8 cores, at 220,000 a second.

- The cause is capacity. A replay costs what the phone would have cost its host, and the lost hosts had 80 cores. No schedule on 8 cores keeps up.
- The rounds on air saved nothing. The first after the trouble only notes what has arrived. The second had 2 threads for some 18 million outcomes, and
  a round stored its work only after each 4 million, so it was stopped with none stored. It now stores each 100,000 for each thread, or each segment if that has more.
  At best those 25 s would have done 2% of the whole.

So the verdict is prompt only while a quarter of the operator's cores could play the absent phones in real time: about 28,000 to 50,000 for each such core.
The cure is fewer absences, which stand-ins bring, or replays on the hosts that are left. A sample would be quick, but `kept` would then rest on an estimate.
