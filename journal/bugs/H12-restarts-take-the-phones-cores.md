# H12: On a local run, restarts of the back end make phones miss

Status: fixed
Found by: an independent tester of the hosts, who is a model.

## How it showed

With the advised crowd, a tower, two store members and three collectors restarted together, four times. The segments at the restarts
had 175 to 16,170 misses, in 6 runs of 7. Calm segments had none.

## Cause

Sizing allowed those nodes a steady tenth of a core, and nothing for their starts. They run at nice 0, above hosts and receivers.

The six starts cost 1.1 s of CPU in their first second, and 0.6 s in the next. A collector takes about 0.11 s, a tower 0.25 s, and a store member
0.4 s with its etcd. The operator and the nodes that stay up add 0.2 s, mostly in handshakes. Under a spread, phones have only 250 ms after a block's end,
and six nodes can fill six cores for that long.

## Fix

The cores are split. If the scenario kills or restarts a node of the back end, sizing sets a third of the cores aside, from 1 to 3. The back end and the operator keep
to those, and hosts to the rest. So no start reaches the phones' cores, whatever it costs on this machine. In any other local run, a node that starts again keeps to
as many cores, which limits what a kill from outside can do.

A tower whose work could fall behind among the starting nodes stays free until it restarts. Hosts that restart are not confined: they must resume within two segments, and
a starting host weighs no more with the scheduler than its receivers did.

| Tried, on five cores that builds shared | Missed at the restarts, in each run |
|---|---|
| One core in the sum, and only the restarted nodes confined | 6,486; 17,650 |
| Hosts keep off that core too | 0; 48,891. In a third run etcd was not back 3 s after a restart. |
| Two cores, with the operator and one tower still free | 4,008; 0; 3,753; 26,626. We left out three runs whose calm segments missed heavily. |
| **Those two confined as well** | See the test below |

We had expected the scheduler to move receivers off a crowded core, and the slack to cover the operator. A profile of the hosts' cores showed the operator at up to 63 ms of the
last 750 before the deadline. The builds confound all of these counts, and the machine was quieter for the last row.

At first every load above a fifth of a core was split. That broke case H11, whose 150 hosts need all cores to seek new towers: 2,282 outcomes missed. So many hosts
outweigh the starting nodes anyway, and now the cores are split only if the load is more than the hosts' weight secures.

Two other cures were not built. Charging the measured starts to the phones' 250 ms would leave them about one core of six, and none of two. A low priority
for a restarted node is for good, since an unprivileged process cannot raise it again, and that tower would then starve under overload.

## Cost

A scenario that restarts the back end gets a smaller crowd: by a half on two cores, a third on six and a tenth on 32. On two cores the case ran with 4,600 phones. On one core nothing can be split, and sizing only halves the crowd.

The back end starts more slowly. On one core the six nodes take 2 to 3 s, which counts against `plan_ahead`.

If nodes are killed from outside, and the scenario restarts none, nothing was set aside. A crowd that fills the machine can then still miss, as it can under any other work.

## Test

`tests/cases`, case H12. With the final split it missed nothing in 6 runs of 7 on five cores, and in 1 of 1 on two. The seventh missed 7,215 at the
restarts and none between. We did not find out why: other work could use those cores, and that run was not profiled.

`Sizing.SetsCoresAsideIfTheScenarioRestartsTheBackEnd`, `Sizing.NodesThatStartAgainKeepToTheCoresThatThePhonesCanSpare`,
`Sizing.ABusyTowerOnAirDoesNotWaitAmongNodesThatStart`, and `test_hosts_keep_off_the_cores_on_which_the_back_end_restarts` in `tests/cli/test_run.py`.

The case now reads the CPUs of every thread, and still holds misses to the same limit: see [steady-tests.md](../decisions/steady-tests.md).
