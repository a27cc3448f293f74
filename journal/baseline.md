# The baseline

The tag `baseline` is commit `88d8a9719aded709db0cb55ff428ef80a6614f49`, the first that does the
main job: `run` rehearses Kestrel Arena on a local cluster and ends `kept`, with 1,200,000 outcomes,
none absent, whose export is byte for byte that of `simulate`. Every later version is measured
against it.

It decodes dense systematic codes with a GFNI kernel. Its planner already searches the order of the
slots, but chooses no cheaper code.

| | kestrel-arena | tight-cell | same-average | long-fades |
|---|---|---|---|---|
| `min_budget` | 1,410 | 752 | 908 | 1,653 |
| `min_budget_at_promise` | 1,212 | 736 | 849 | 1,403 |
| Mean bitrate, kbit/s | 3,990.0 | 3,716.2 | | |
| CPU per phone-segment in `simulate` | 164 µs | 120 µs | | |
| CPU per phone-segment in `run`, every process | 202 µs | | | |

The CPU figures are `cpu_seconds` over 1,200,000, from one run each with 16 threads, on a 32-core
Emerald Rapids Xeon that was also compiling.
