# Installing 0.8.0, and what 0.7.0 left

Does the release work away from its checkout, and does it keep what users have? A model that wrote none of the program checked that on one busy machine, under Debian 12.
The first pass was of 7dabfd95. [A second](#after-the-last-fixes) followed the last fixes.

## Installs

A fresh clone of a `file://` URL was built with a warm `ccache`. On four cores, `make run` took all 40,000 phones, missed no deadline and ended `kept`.
`make deb` and `make install` then gave two copies. Each ran as `nobody`, with only loopback, and with the clone hidden. No installed file names the clone.

| Check | The unpacked .deb, 18.4 MB | `make install` |
|---|---|---|
| Kestrel Arena, 4,000 phones for 8 segments | `kept`, and equal to `simulate` | The same |
| `examples/live.sh 6` | 150 of 150 pictures, in the top rendition | The same |
| FFmpeg through `send` and `receive` for 12 s | All 300 pictures decode as the input's do | The same |
| `receive --http` | Serves its page, hls.js and a playlist that FFmpeg plays | The same |
| `send --cluster`, during a run of imported video | 200 of 200 pictures | Not tried |

The library also builds and installs alone.

## Stored runs

`tests/compat` passes, with the runs and data directories of 0.2.0 to 0.7.0. Those are known to whoever changes the code, so 491e7f72 stored new ones under a new seed.

| Made by 0.7.0 | With | Read by 0.8.0 |
|---|---|---|
| 16 simulations | Eight examples, Rice fading with drift, 900 Hz on free bearers, corruption under shared fades, renditions, and imported H.264 and AV1 | No difference in any verdict, export, replay or dumped layer, or in what `watch` plays |
| 3 rehearsals | Five faults each, on a carrier, with imported video and with three cameras | The same |
| A cluster of ten nodes, after two such rehearsals | Its own keys | Its nodes start, list both runs, and rehearse a third. A fetch into a new directory lacks only the kernel's name and the nodes' restarts. |

0.7.0 then refuses the fetched runs and each kind of data directory, and names the format. `status` names a node of the other version. `add-hosts` refuses the old keys, and
works after the changelog's step, which kept all three runs.

The runs of 0.8.0 itself belong in `tests/compat` once its commit is known, as those of 0.7.0 were added after it.

## What 0.7.0 documented

118 command lines ran on both programs: the examples of its manual, every option of `fit`, and most keys of its scenarios. We compared the exit statuses and the JSON's fields.
No option is gone, and no field. Plans without fading, modes or a carrier need the same budget, to the slot. These differ:

| Scenario | 0.7.0 | 0.8.0 | Why |
|---|---|---|---|
| Seats of 10 dB at 2 Hz, with the base held to MCS 9 | 255 slots | 5,994, and so refused | The promise now holds under TDL-C300 too. It is an upgrade step. |
| A Doppler of 10 kHz | 114 slots | No budget is enough | Subcarriers now interfere. |
| 3 MHz with MCS 4 | Bad input | A plan | A packet spans subframes. |

Its multicast example builds unchanged against the installed library, and passes its test. So does a program of the calls in its `library.md`, which asks for `Layercast 0.6`.
Its five sweeps and `real-video/run.sh` work. The step for an LTE carrier's old packets held only for the default `overhead_bytes`, and was reworded.

Two messages misled, and are mended. `plan` advised a `budget` above the carrier's (Z2508), and `receive` blamed the network when a broadcast had simply ended.

## After the last fixes

A new clone, pulled up to 8845c9d2, gave both installs again, and the first four rows of their table held. The 19 runs of 0.7.0 still read alike. We repeated 42 of the command lines, mostly
the examples and those that read files, with the same results. A new cluster of 0.7.0 was upgraded at 112f6d18, as before.

One change to the program came later: 6dfba41c lowers the share that `--fit` takes of more than eight cores.

## The repository

- The source and the journal name no path or tool of the machines that they were written on. etcd and hls.js are fetched by the build, and `NOTICE` has every library that is linked.
- 22 hashes in the pages on 0.5 name steps that the history does not keep, which [the index](../README.md) now says. Nine patches named such a step or no hash, and now name a commit.
  Every patch applies to its base, two with `-C1`, but for `store-attempts.patch`, which says so.
- Much of [the studies](../README.md#studies) was not in the journal, above all what they advised against.
- A search for repeated passages found 104 pairs that are new since 0.7.0. Three are alike to the letter, all in tests. We read the closest of the others. They are declarations, one
  wrapper for each instruction set, and the frozen readers of old codes beside today's, which must not change together.

## Not checked

- `dpkg -i` on a clean system, real systemd, Debian 13, a git URL over a network, and a build with an empty cache.
- `make run`, the library's programs and `send --cluster` after 7dabfd95. Nor did we run `tests/compat` again, which CI does.
- `make test` on that clone, mpv, and the page in a browser. CI runs the tests on another checkout.
- New runs of 0.2.0 to 0.6.0, and a 0.7.0 cluster that crashed, other than those that the tests keep.
- The commands of 0.7.0's page on testing. `.ci/checks` now takes the word `test` first. Its recipes for tshark, ping and iperf3 were tried only on made-up files of their form.
