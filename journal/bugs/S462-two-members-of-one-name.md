# S462: Two members of one name oust each other for ever

Status: fixed
Found by: a model that tried the real programs as an operator.

## How it showed

A machine was cut off, taken for lost, and replaced. It then came back with its member still running. Each of the two removed the other from etcd, about once a second.
Runs were still `kept`, and `status` often called every node ready. When another member was lost, the store stopped.
Two towers, hosts and collectors of one name spoilt no outcome in that trial.

## Cause

A node's own word always counts in the [registry](../decisions/registry.md), and a member that joins removes whoever had its name.

## Fix

We had left it open because no clock or disk says which of the two is the newer. But either will do, since a member may come back on any disk.

Each member now tells the others which process it hears under each name, and that one's generation. A process *stands aside* if they hear a namesake of a later
generation than its own. If neither has one, the first member that hears either decides. One that stands aside joins nothing, tells no registry where it is, and accepts no link.
It goes on listening to the other members, so it takes over once they lose the namesake. A true replacement is thus kept out only while the old member is heard.

| Other cure | Against |
|---|---|
| Remove only an etcd that does not answer | The registries would still take turns, and send the towers to the idle one for half of the time. |
| The loser ends | Its supervisor starts it again, and each start claims the name. |
| The registries keep the first that they hear | One that has just restarted may hear the idle one first. They do not know which votes. |

## Cost

A member that replaces a hung or vanished one waits until the others' links to that one time out: up to 3 s from its last word, and 1 s more until the registries hear.
An old member that is heard but cannot serve keeps its name, and must be ended.

`status` shows the one that holds the name, and does not name the pair. The other shows in its own log and its `layercast_ready`. Its supervisor still answers.

## Test

`tests/cases`, case S462. It waited for the replacement's claim, which may now never be made, so it waits for a join or for `standing aside`. It allowed three joins and now allows none.
It also demands that the replacement takes over.

`Recovery.OfTwoProcessesOfOneNameOneStandsAsideAndNeverBoth`, `PeerLinks.TellWhichProcessTheyHearUnderEachName`,
`Links.ToAProcessThatStandsAsideCloseWhileItsOwnGoOn` and `Registries.HearOfANodeOnlyOnceItNoLongerStandsAside`.

The case passed 8 times of 8, and fails on 0.6.0.
