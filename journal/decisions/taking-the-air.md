# Taking the air

## The problem

Nodes learn of a run from the store, and the key that tells them also bars the last run's plans. So `run` ended the run on air first,
and found out afterwards whether its own could start ([M501](../bugs/M501-failed-start-ends-the-live-run.md)). The tester's trigger was a
dead host. Reading the code gave five more: a video that the towers lack, a full disk, a limit on processes, more receivers than a
host could restart, and Ctrl-C. Even sooner than that, `run` lifted the faults of the run on air.

## Options

Only the last was built. The others were weighed by reading.

| Option | Why not, or why |
|---|---|
| Refuse while a run is on air, unless an option is given | With the option the bug is as before, and there is no other way to end a run. |
| Wait until every host is in reach | It cures the trigger and none of the other five. |
| Give the air back after a failure | The gap has broken the old run by then. |
| Let every node hold two runs, and switch at air time | It alone leaves no window. But the feed, the clock, the spool and the store's bar all assume one run, and a host would need room for both crowds. |
| **Nodes try the run beside the one on air** | Chosen. The roles stay as they are: the trial is one function on a worker's thread, which uses their own `Proposer` and `ReceiverPool`. |

## Details that mattered

- A trial must not break the run that it protects. A host times 16 receivers first, and starts no more for a crowd that will be refused.
  That was not enough: see [Y14](../bugs/Y14-a-refused-run-breaks-the-run-on-air.md). The first option above was later built too, as [`--replace`](../bugs/Y16-a-second-run-ends-the-match.md).
- It must not refuse a sound run either. A host starts only as many more as the new run has beyond the old one, since the old ones
  will be gone. Once a crowd has passed, it is not judged again: a second measurement could refuse it after the air was taken.
- The old run's faults may be all that hinders the new one ([B6](../bugs/B6-faults-keep-the-next-run-out.md)). Supervisors now say which nodes
  are struck. Those are taken to pass, the faults are lifted once the rest have, and then all must pass. That gave a false `kept`
  ([M520](../bugs/M520-refused-run-lifts-faults.md)), so a supervisor lifts them only if their operator has gone.
- There is no trial while nothing is on air and no node is struck. It would send the settings to every host, and start receivers twice, for no gain.

## What is left

A node that fails between the trial and air time still costs both runs.
A run that fails only at a struck node has lifted the faults of an old run whose operator had gone,
which then [cannot be `kept`](lifted-faults.md).

## The rules in detail, as of 0.6.0

### Faults in a scenario

```toml
[[fault]]
at_s = 9.2        # from the start of segment 0
action = "kill"   # or restart, pause, cut
node = "host-1"
for_s = 2
```

They work on one machine and on a cluster alike. `examples/bad-day.toml` strikes every role. A fault belongs to its
run: it lasts until `--wait` after the last deadline at most, or until another run has taken the air. A new run that needs the
struck node waits for it. Only if the `run` that struck it has ended does the new one lift the fault first, once the other nodes have
passed its trial.
