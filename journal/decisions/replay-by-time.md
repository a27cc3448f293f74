# Replay by time

## The problem

At bd983b5, 1,944 lines held a table's rows against its unread columns. They tried each column in up to eight notations, sorted it
into one of seven kinds of clock, and had a rule for missing rows for each kind. [Every mend](clocks-in-tables.md) traded one error
for another, and testers still found four kinds of ordinary log misread. Two causes were common to most:

- The times were only a witness. The replay still had one packet for each `interval_ms`, so a sender that slowed down where the link
  was bad had its outages of 400 ms replayed as 123 ms (L72, L73).
- What could not be read was passed over, or counted as lost (M100, M102).

## The decision

1. **Sequence numbers count.** Beside them, a clock adds only whole turns, and long silences in which no number is missing.
2. **Times give the lengths.** The replay follows a few straight lines through time against place. A steady stream is one line, and
   keeps its packets bit for bit. A row of counts loses its share of its own time.
3. **What cannot be read is refused,** and so is what has two readings.

One observation replaces the kinds of clock. A row's *lag* is its time less its place. Jitter, a stall, a burst and a coarse tick all
raise the lag for a while. Only missing rows raise it for good. So the least lag from a row to the end of the file counts the rows
missing before it. A sender whose rows do not keep coming back to that floor is uneven, and then only a silence tells.

For counts, rows that the clock skips become rows that sent nothing. One rule then settles both: silent rows share the packets of
a neighbour that stands out, and what they still lack is lost.

Stored runs hold their replay, and not the file, so they replay as before.

## Options

| Option | Result |
|---|---|
| Hold each packet's fate until the next packet's time | Not built. In video, the last packet of a frame would stand for 33 ms and the others for 0.2 ms. |
| Resample by taking the nearest packet | Not built. At twice the rate, losing every other packet would read as 0% or 100%. The rounding is carried on instead. |
| Count every silence as lost, without `skips` | Not built. A logger that paused gives the same file. |
| Look for the floor at any pace that is faster than the interval | Dropped. A rate of 60 to 130 rows a second passed for 130 with losses: 1,927 lost for 615 in case J254. Only up to 15% faster is tried. |
| Wait for the floor only at the file's end | Mended. An outage that takes a key frame away cuts a delay short too, and the rows before it seemed to be missing. |
| Refuse `skips` wherever a slower sender is mostly steady | Mended. It refused logs whose losses merely come evenly in most of the file (L63). The slower sender must explain nearly all. |
| Refuse `skips` wherever a run of dense skips is steady at a slower pace | Dropped. It brought the misread slow spells from 26 to 8 in 132 uneven logs, but refused true fades of 30% and 60%. Only tick after tick of the same lack is refused. |

## Trials

A model wrote a generator of logs: five kinds of sender, eight spellings of the time, jitter of up to 20 ms, and one outage of up to
20 s or none. `skips` was given where the refusal offered it and rows were truly missing. A log is right if its longest outage is
within 15% or 0.8 s, or 2 s beside whole seconds, and it gains few losses. The reader was mended on 600 logs. These are 600 others,
run once, before the rule for slow spells was added.

| Logs | bd983b5: refused | too mild | too harsh | Now: refused | too mild | too harsh |
|---|---|---|---|---|---|---|
| 152 of counts | 0 | 8 | 1 | 0 | 0 | 0 |
| 159 of sequence numbers | 31 | 6 | 0 | 0 | 0 | 0 |
| 157 of a steady sender's flags | 1 | 0 | 2 | 0 | 0 | 0 |
| 132 of an uneven sender's flags | 13 | 2 | 28 | 11 | 0 | 26 |

All 37 that are left are flags of a sender with one slow spell, which looks like a fade (M106).

We had expected far less code, and were wrong. The 1,944 lines are gone, but the folder only went from 4,379 lines to 4,285. The floor
itself takes 70. The rest reads the spellings that were already promised, finds the unit, follows the clock, and settles `where` and joins.

## What no reader can tell

| File | One walk | The other | We read |
|---|---|---|---|
| A frame without rows (J257) | It had no packet | They were lost | A refusal with both keys |
| Numbers that leap by under 3,000 (K15) | The sender started again | An outage | The outage |
| Counts of `0,0,400` at a varying rate (J258) | A late poll | An outage | The outage |
| Losses of `1,0,0,-1` (J347) | A late packet | A loss, and a duplicate | The loss |
| Any row of counts (M103) | Scattered losses | One outage | The outage, and `fit` states both |

The last four are nearly every log's, so a refusal would help nobody. Each reading that we take makes the plan larger, never smaller.
