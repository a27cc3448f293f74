# Storing a batch in under four bytes an outcome

## The problem

A collector may store 4 bytes an outcome. With thousands of phones on a host that is no
problem at all: a made-up match of 216 million outcomes on 8 hosts takes 14.6 MB. The hard case is
the big cluster, with 40 phones on a host. A whole row then has 160 bytes, and the full key
(22 bytes), a plan digest (8), a checksum (8) and three histograms want most of them before the first
outcome.

## Options

All figures are for 1,000 hosts of 40 phones and 120 segments, with made-up batches: 0.7% of outcomes
below the top layer, feed delays spread over 20 ms, and decodes over 8 ms. Batches of a real run with
40 one-phone receivers a host were a little smaller, 84 bytes against 91.

| The row | Bytes an outcome, whole file |
|---|---|
| The full key, in an ordinary table with its index | 3.97 |
| The full key, `WITHOUT ROWID` | 3.41 |
| Short numbers for the run and the incarnation, `WITHOUT ROWID` | 2.93 |

| The histograms' buckets | Bytes a batch | Bytes an outcome |
|---|---|---|
| 2% wide, from a microsecond up | 217 | 6.49 |
| 1 ms wide up to 128 ms, then 2% | 92 | 2.94 |

The surprise was that the outcomes hardly matter. They are 40 nearly equal bytes, and zstd made every
one of those batches smaller although its frame has a header to pay for. The feed delays decide: 2,500
slots spread over 20 ms fill 150 buckets of 2%. Nobody judges a deadline of a second by
less than a millisecond, so that is the narrowest bucket.

## Choice

- Short numbers and coarse buckets.
- The key is not in the bytes. It seeds their checksum, so bytes under a wrong key are still caught.
- Each incarnation's row lists its segments as ranges, updated in the same transaction. Collectors
  compare holdings every few seconds, and finding them from the reports themselves took 45 ms for
  120,000 rows, which would be 2 s for a match.
- We first meant to put counts for each group in every batch, and left them out. The verdict cannot
  use them: it has to see each phone for overlapping incarnations, cut-off hosts, coverage and the
  worst phones, and it is fast enough that way (`verdict.md`).

## A sync that is easy to miss

A collector killed between SQLite's write and its sync leaves a commit in the page cache. The next
process reads it, answers "I have that already", and a power loss then takes an acknowledged report.
So opening a store for writing always makes one commit of its own, which syncs the whole log. We found
this by reasoning, not in a trial.
