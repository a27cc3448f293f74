# Reading scenarios, traces and sizes

## One schema for two documents

A scenario is read twice: from the user's TOML, and from a run's stored settings, by every node and
receiver. The stored form comes from the network, so it needs the same checks, but a receiver must
not load a TOML parser. Two readers would have drifted apart.

So the TOML is turned into a JSON tree, with the line of each value kept beside it, and `--set`
changes that tree and records itself as the value's origin. One reader checks both forms. Only
traces, sizes and video files differ, behind a three-method interface. The fuzzer asserts that
whatever the file reader accepts, the stored reader gives back unchanged.

`--freeze` reads the file's tree a second time, without the command line's changes, and takes only
each group's channel from it. So no list of "channel keys" exists beside the reader that could fall
out of step with it.

## Files as people save them

The readers were run on 119 rewritten copies of a real table of sizes, a real trace and a scenario.
Byte-order marks, line endings, semicolons and titles passed at once. Two things did not:

- **A broken first row was taken for a title.** With `n/a` or `#N/A` as its first cell, the row was
  dropped without a word, and a trace gained a loss. A row as wide as the header above it now counts
  as data if any cell is a number, and a spreadsheet's error is no comment.
- **Exponents were refused**, though NumPy writes them by default.

That reader still guessed too much; [tables.md](tables.md) has what replaced it.

toml++ 3.3 asserts on a table header such as `[,` when it is compiled into the program with
assertions on. The fuzzer found that in under a minute. Debian's shared library, which we link,
reports the error properly. It has no limit on the depth of dotted keys, so a line may have at most
200 dots.

## Time against size

One run each on 8 cores of a heavily loaded machine.

| Input | Small | Ten times | A hundred times |
|---|---|---|---|
| `fit`, 100,000 packets | 0.62 s | 0.77 s | 1.79 s |
| Loading 10,000 rows of sizes | 0.01 s | 0.07 s | |
| `sweep`, 10 budgets of long-fades | 0.73 s | 4.7 s | 43 s |

The worst gap was not in size. `fit` sampled in proportion to 1 / (1 - promise): 0.8 s at 99%, 5.2 s
at 99.9% and 46 s at 99.99%. The samples were then capped, and later [replaced](fit.md#computing-instead-of-sampling).
