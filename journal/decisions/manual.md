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

## The user's pages, written again for 0.8.0

The guide and the nine pages of reference had grown to 16,700 words, for a share of 10,600 in a manual of 20,000. Each fix had left a sentence
on its rare case. Shorter sentences had failed before, so whole topics went, and the pages now have about 10,300 words.

| Cut | Why, and where it is |
|---|---|
| Eight rare keys of a trace, which are now only named | A file that needs one is refused, and the message explains the key. |
| Most tables of options | `--help` describes each. The reference says what a command is for, and names its options in sentences. |
| The lesser limits, and the keys that exclude each other | The refusal names them, and `limits.h` has the numbers. |
| The library's exceptions, chunks and streams | Its four headers say the same. |
| JSON fields that only repeat a key | One sentence says so for all. |
| The second copy of ffmpeg's command | The guide has it. |
| Exact rules that stood nowhere else | They are under "Details that the manual leaves out" in [carriers](todays-carriers.md), [spans](packets-of-full-size.md), [fading](true-fading.md), [the search](planner-search.md), [streams](streams.md), [live video](live.md), [real video](real-video.md), [tables](tables.md) and [simulation](simulation.md). |

The figures stayed whole, since each needs its method beside it, and so did the guide's commands and the recipes for tshark, ping and iperf3, of which tests run the first two.
The README now begins with what Layercast does, and not with a question about one arena.

## What a test reads

| Option | Against |
|---|---|
| Round each figure in the prose, and find it by a pattern, as a9fce7b does | The test repeats the guide's sentences, and the reader sees no real output. |
| Compare whole outputs | The guide would be mostly output, and every new line of `plan` would break it. |
| **Show some lines of the real output, and look for those** | A change to the planner that moves a figure must also edit the page. |

The guide first had two groups, with varying sizes. Each plan then took 30 s of CPU, against 1.5 s for `lte-stadium.toml`.

## Cutting the internals again

At 6444f18c the internals and the pages on the cluster, the promises, the results and the known issues had 13,900 words. Much of that repeated the headers, or gave a rare rule a
sentence. They now link to the header, and have about 8,400. Rules that we found in neither a header nor this journal went to the ends of their decisions' pages, under headings that name 6444f18c.

A first draft had 7,800. It had turned the verdict's ordered table into three meanings, and dropped limits of the promises, so we put those back.
The packet and the checksum stay in full, since the checker is written from them.

## The timings

These are user and system seconds of `simulate` at f939f3f, for ten segments of Kestrel Arena in 970 slots. Each ran on a core of its own,
on a Zen 5 machine that was busy with other work.

| Kernel | 1,000 phones | 21,000 phones | µs for each further outcome |
|---|---|---|---|
| `gfni` | 1.42, 1.51, 1.42 | 7.20, 6.97, 6.52 | 28.9, 27.3, 25.5 |
| `avx2` | 1.77, 1.20, 1.16 | 9.54, 7.18, 8.55 | 38.9, 29.9, 37.0 |
