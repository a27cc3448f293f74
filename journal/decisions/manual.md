# The manual

## The problem

At f939f3f the README and `docs/` had 48,000 words on 26 pages, and no tutorial. They gave every rule of the code a sentence, so a
radio engineer met the votes on a clock before a cost in MHz. A review found nine statements that were false or stale. Most were
figures of an earlier release, which no test read.

## Options

| Option | Result |
|---|---|
| Sort the pages into a reference and internals, and add a guide | Built in a9fce7b. It still had 30,800 words, because the text only moved. |
| Shorten each sentence | The pages had come to be riddles in that way. |
| **Write again from the reader's questions** | Chosen. `wc` counts 16,500 words, with tables' bars and commands, and 4,700 of internals. |

The aim was 12,000 words, and was missed. Keys, options, JSON fields and limits alone take about 7,000.
A second pass, in 5437826 and 2ac75ef, cut what was said twice or that a message or a metric's help says. That was only about 650 words,
and the page on streams added as many. Even that went too far: d920ad2 had to restore three promises.

A rare case that a message names is left to that message. The exact rules and the earlier measurements went to the ends of this
journal's pages, beside their reasons. Nothing keeps those in step with the code.

## What a test reads

| Option | Against |
|---|---|
| Round each figure in the prose, and find it by a pattern, as a9fce7b does | The test repeats the guide's sentences, and the reader sees no real output. |
| Compare whole outputs | The guide would be mostly output, and every new line of `plan` would break it. |
| **Show some lines of the real output, and look for those** | A change to the planner that moves a figure must also edit the page. |

The guide first had two groups, with varying sizes. Each plan then took 30 s of CPU, against 1.5 s for `lte-stadium.toml`.

## The timings

These are user and system seconds of `simulate` at f939f3f, for ten segments of Kestrel Arena in 970 slots. Each ran on a core of its own,
on a Zen 5 machine that was busy with other work.

| Kernel | 1,000 phones | 21,000 phones | µs for each further outcome |
|---|---|---|---|
| `gfni` | 1.42, 1.51, 1.42 | 7.20, 6.97, 6.52 | 28.9, 27.3, 25.5 |
| `avx2` | 1.77, 1.20, 1.16 | 9.54, 7.18, 8.55 | 38.9, 29.9, 37.0 |
