# Lifted faults

## The problem

A scenario's fault outlives its operator, and may keep the store or both towers down. A later command must be able to lift it ([B6](../bugs/B6-faults-keep-the-next-run-out.md)), and must do so before it
knows that it will succeed. If it then fails, the old run plays on without its fault. [M520](../bugs/M520-refused-run-lifts-faults.md) and [S221](../bugs/S221-faults-lifted-before-the-store-answers.md) each
moved the lifting later, and each left a way to fail after it. No order closes the last one, since the command can be killed.

## Options

Only the last was built. The others were weighed by reading.

| Option | Why not, or why |
|---|---|
| A fault that its operator did not see through rules out `kept` | It is one line. But every run with faults would be `incomplete` once it is fetched into a new directory, and nothing may depend on the operator or its disk. |
| The supervisor tries the new run in place of its struck node | It spares towers and hosts. A member must still run before the store can take anything. |
| The supervisor strikes again when the command goes | The gap stays. A store that is up for a moment commits `plan_ahead` segments. |
| A command that fails stops the old run | It may have no store to do it with, or be dead. |
| The command tells the collectors | It cannot know whether a supervisor will obey, since the old operator may still live. |
| **The supervisor tells the collectors, and then lifts the fault** | Chosen. It alone knows, the record is as durable as an outcome, and one place covers `run` and `stop`. |

## Details that mattered

- The record is a mark under a writer's number of its own. So members and collectors can make one, and it puts no node on the roll.
- An order says when its run's last deadline is. A fault that is lifted later leaves no record, so no finished run changes its verdict.
- Struck collectors cannot wait for their own receipts. They are woken at once, and their record follows. It is lost only if the supervisor dies before it reaches a collector. No slot passes through
  a collector, so the phones then had the feed that they would have had anyway.
- Struck members may wait for struck collectors, so `run` wakes both together if fewer than two collectors answer.

## What it costs

While a run is on air and two collectors are dead, its faults cannot be lifted. No new run could start then either. But `stop` fails if those faults keep the store down.
A command that goes between the first receipt and the second leaves a record of a fault that in fact lasted.
