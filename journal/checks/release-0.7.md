# The last checks of 0.7.0

All ran on one virtual machine with 32 AMD EPYC cores of family 25, under Debian 12. [The promises](promise-check-0.7.md),
[144 hosts](../measurements/many-hosts-0.7.md) and [the costs](../measurements/costs-0.7.md) have pages of their own.

## A whole match

This repeats [the match of 0.6.0](../measurements/trials-0.6.md#a-whole-match) at 1033be44, with the same faults and pass mark, and 1,165 slots. It ran once.

```sh
taskset -c 0-7 tests/promises/check match whole --out out/whole
```

The other 24 cores were busy with builds and tests. The simulation was made there meanwhile, with the same program and scenario.

It ended `kept` with no step by hand, 10.5 s after the last deadline, and the recount agreed. The worst group had 99.61%, where 99.64% was predicted.
Of 216 million outcomes, 10,790,000 were `gone`, 126,000 `cut_off` and 16,000 in doubt. None was unreported.

**It failed isolation again.** The recount held 204,838,000 outcomes to `simulate`, and 28 batches differed, by 46,719 missed outcomes:

| Segments | Missed | What is known |
|---|---|---|
| 3339 to 3341 | 46,628, on 18 hosts | The hypervisor took a snapshot. The kernel logged a fork of the machine, and the wall clock leapt 41 s. The witness's threads then woke up to 0.5 s late on all eight cores, which were busy in the kernel. |
| 3312 | 48, on one host | Not traced. The kernel had begun to drop its caches about 20 s before. |
| 145 | 43, on one host | Not traced. |

The witness saw no delay of 40 ms at the last two. It did not call the first a stall either, since its threads were waiting for the CPU.
Nothing was missed at any of the four faults. [KA9](../bugs/KA9-whole-match-failed-isolation.md) stays open.

## The bugs' first scripts

The 123 scripts that first showed the bugs of 0.6.0 ran once more, at 848400bd or 25cb377e. 117 passed as they stand.

| Script | Result | Then |
|---|---|---|
| T109 | **Failed**, with 3,712 missed outcomes of 29,000 phones in 24 segments | Not traced. Three more runs missed nothing, but `--fit` took only 19,000 to 27,000 phones. It is counted under [KA10](../bugs/KA10-accepted-crowds-miss.md). |
| T941, T942, T953 | Could not tell: their counts now need `even_rows`. | Each passed with that upgrade step. |
| S553 | Could not tell: `run` refuses 48 hosts on four cores. | It passed on eight. |
| T310 | Could not tell: `stop` took over 2 s. | It passed without that condition, and `stop` took 2.2 s. |

## The package and earlier releases

At 1033be44, a model [did the guide's job](promise-check-0.7/planner-and-files.md) from the unpacked package, with the checkout hidden.
Another [built all five earlier releases](promise-check-0.7/operations.md), made new runs with faults, and upgraded their clusters. Every verdict and export stayed,
but for a fetch into a new directory after the plans were dropped, which is V311.

## After those checks

Eight models [tested 11b067f0, and then its fixes](tests-of-11b067f0/). Their finds have files from V400 on. Our own fixes had caused seven: V413, V471, V472, V475, V478, V480 and V505. Another fix widened V470.

## Not checked

- Anything on separate machines, and either long trial on the commits after its own.
- The whole list of promises after 1033be44. Later tests covered what the later fixes touched, but for the mends of V472, V475 to V477, V501 and V505.
- Real systemd, Debian 13, `dpkg -i` on a clean system, and a kernel before 6.15.
