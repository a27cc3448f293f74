# Stopping a run, and saying who is ready

## Stop

Ctrl-C leaves a run on air, by design, and nothing but another run ended it.

| Option | Against |
|---|---|
| Tell the towers | One that is away comes back and sends again. Hosts go on, and report the rest as `off_air`. |
| A mark in the store, and a new message in the feed | A second way for a run to end, which towers, hosts, supervisors and fetches must all get right. |
| **Store a blank run** | It needs the store. Without that, the run leaves the air anyway after `plan_ahead`. |

To every node, a stopped run is one that was replaced. The blank run never gets a start. Lists and fetches skip it, and the next run deletes it.

## Ready

A node's old `ready` means ready for its present run. An idle tower has none, and one that lacked the last run's video keeps that obstacle for
ever. So `status` and the metric ask another question: what would keep this node from any run? A run's own obstacle counts only while it is on air.

`status` orders no trial. A trial has one slot on each node, so a monitor that ran every minute would spoil a `run` that was starting.

## The rules in detail, as of 6444f18c

`stop` first lifts the faults that still hold, and so may `run --replace` once their own `run` has ended. That takes two collectors, and the old run cannot be `kept` afterwards.
A fault counts only on the word of its node's supervisor, which the collectors store. A run is `incomplete` while the word that a fault lasted until the last deadline is lost or has yet to come.
