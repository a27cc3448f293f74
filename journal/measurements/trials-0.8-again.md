# Five million phones, again

[The first four runs](trials-0.8.md#cheap-machines) missed their pass mark. The questions and the pass marks below were written before the runs.

## A pilot for the readings

How far are a host's readings of its speed from what its phones really cost, on rented machines of several kinds? The first runs did not record them, and one machine has only one kind of core and of neighbour.
Fifteen hosts of 6 cores log each reading, at the crowd that `--survive 0.34` just accepts, and a third of them stop. It has no pass mark. Its figures choose the fix of Z1603 and Z1500.
A second pilot then tries that fix in the same way, before the large cluster is rented.
If readings are still too high, a third times other kinds of fixed work beside a calm run, to see whether any follows the phones better. A fourth repeats the second with the best of those, and a fifth with whatever the fourth shows.

## The trial

The question, the faults and the pass mark are [as before](trials-0.8.md#cheap-machines): `run` accepts 5,000,000 phones without `--force`, it ends `kept`, no phone is out for more than two segments in a row,
and every other outcome equals `simulate`. It takes the fewest hosts of 6 cores that `run --survive 0.34` accepts.
A run that misses is repeated only after its cause is mended.

# Results

**The second of two runs met the pass mark, on 234 cores.** Its margin was thin: [Z2301](../bugs/Z2301-a-full-stand-in-leaves-a-few-guests-out.md).
The trial on 1,000 machines was **not repeated,** as it would have cost about 400 core-hours. So its miss by 121 outcomes stands, and the changes below have not run on so many hosts.

All machines were virtual, with AMD EPYC cores that have GFNI, and were joined by tunnels with an MTU of 1,500. Their speeds differed by up to 1.9 times. Every program also [logged its readings](../patches/log-readings.patch).
The pilots took 27 core-hours, and the two runs 83, with their simulation and judging.

## The pilots

All five were `kept`, and none was judged or compared with `simulate`. In all but the third, one host was halved for 15 s, and five lost their power together. Pilots 2, 4 and 5 had 99% of the crowd that a refusal had just named.
[The decision](../decisions/trusting-a-reading.md) has their figures.

## The runs

```sh
layercast run examples/kestrel-arena.toml --set budget=970 --segments 240 --phones 5000000 --survive 0.34 --min-hosts 30 --cluster arena --out run
```

Hosts had 6 cores, and nine more machines had 21 for the operator and the back end. Hosts were started until `run` accepted. Four were halved for 30 s from about 27 s on, a third were lost at about 78 s,
and four newcomers joined two minutes later. Run 6 had run 5's survivors, and new machines for the rest.

| | [Run 4](trials-0.8.md#cheap-machines) | Run 5 | Run 6 |
|---|---|---|---|
| Program | | The changes up to b8f8a81c | Those and b7e88c2f, which mends [Z2300](../bugs/Z2300-a-contest-hides-stolen-cores.md) |
| Refused, with room for | | 39 hosts: 4,973,231 | 38 hosts: 4,991,763 |
| Cores, and hosts lost | 240, 14 of 40 | 240, 14 of 40 | **234,** 13 of 39 |
| Phones for each core | 20,800 | 20,800 | 21,400 |
| Receivers on each host, as `run` chose | | 9 | 40 |
| Verdict | `kept` | `kept`, with no excuse | `kept`, with no excuse |
| Stood in, of 1,200 million | 309 million | 302 million | 263 million |
| `gone` | 1,401,155 | 26,890 | 14,044 |
| In doubt | 37,661 | 41,204 | 31,694 |
| Those two, of what the lost hosts owed | 0.5% | 0.02% | 0.02% |
| `missed` | 779,897 | 50 | 0 |
| Every other outcome equals `simulate` | Yes | Yes | Yes |
| Phones whose longest time out was one segment, and two | | 59,902 and 2,337 | 40,401 and 701 |
| Phones that were out for more | 47,518 | **470,** for three | **0** |
| Rules violated | Isolation, 779,897 times | Isolation, 50 times | None |
| The slowest 1% and 0.1% of decodes, after the segment's end | 492 and 936 ms | 0 and 816 ms | 0 and 816 ms |
| The slowest 1% of acknowledgements | 85 ms | 1,008 ms | 952 ms |
| CPU for an outcome | 23.7 µs | 24.8 µs | 24.4 µs |
| From the last deadline to the verdict | 28 s | 28 s | 25 s |

The judge had a slack of 1 s, and the witnesses' stalls, which were none and one. Both runs were compared with one simulation, whose plans equalled theirs.

- Run 5's loss cost one segment. All else was one stand-in whose hypervisor took a core, in segments 149 to 152. Its 50 misses were guests' in the first of those.
- In run 6 the loss cost 19,376 outcomes of segment 76. The other 26,362 were in segments 77 to 80 and 165 to 174, each time nearly all at one full stand-in. **So phones were also out long after the loss,** if never for three segments in a row.
- The halved hosts cost no outcome in either run.
- The slow acknowledgements are back, with few absences. They are still not traced.
- In run 5 the lost hosts were cut off a second before they were destroyed, so that all fell silent together.
- Both programs had those changes on 8587199d, and so lacked the later ones to a host's start.

### Where run 6's time goes

A segment's times are those of the median segment, and its deadline is 2,000 ms after its opening.

| A segment is played by | Half of the hosts | 90% | The last | The cores' idle time |
|---|---|---|---|---|
| Calm, in segments 2 to 19 | 776 ms | 797 ms | 817 ms | 44% |
| During the loss, in 76 to 81 | 1,077 ms | 1,932 ms | 1,986 ms | 22% |
| After it, in 82 to 189 | 906 ms | 1,380 ms | 1,813 ms | 20% |

The survivors idle for a fifth of their time, and yet the last of them is nearly always late in its segment. Part of that is guests that have just moved, whose open segments are played again.
