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

## Three alternating runs against it

`baseline` and `c6bc536` took turns, with no warm-up, on an idle virtual machine with 32 vCPUs of an
AMD EPYC (family 25, 2.45 GHz). It has no GFNI, so both used their AVX2 kernels. The figures are
microseconds of CPU per phone-segment, over all 30 segments of
`layercast simulate examples/NAME.toml --threads 8 --json --out DIR`.

| Round | kestrel-arena: baseline | `c6bc536` | tight-cell: baseline | `c6bc536` |
|---|---|---|---|---|
| 1 | 478.3 | 31.3 | 285.2 | 99.0 |
| 2 | 360.4 | 33.0 | 291.2 | 105.2 |
| 3 | 341.4 | 30.7 | 277.0 | 96.3 |
| Median | 360.4 | 31.3 | 285.2 | 99.0 |

That is 11.5 times less CPU for Kestrel Arena, and 2.9 times less for the tight cell. We don't know
why the baseline's first run was a third slower than its others.

Every run ended `kept`, but the cheaper codes have a price. Of Kestrel Arena's 1,200,000 outcomes,
those with the cause `loss` or `rank` rose from 3,598 to 7,014. In the tight cell they fell from
136,031 to 133,597.

## A wrong guess about large crowds

On that CPU, `run --phones 1000000 --force` of Kestrel Arena filled every core and missed 13.9%,
12.3% and 12.6% of its outcomes in three runs. We concluded that about 870,000 phones would fit. But
750,000, on another machine of the same type, missed 21.7%.

The plans explain much of it. From 40,000 to 1,280,000 phones, a phone's mean multiply-adds jump
between 135 and 879 with no trend, while the mean bitrate stays within 3,982 to 3,987 kbit/s. The
plan for 750,000 takes 660, and that for a million 135. This is not mended. It also skews
`bench/run threads`, whose crowd grows with its threads.
