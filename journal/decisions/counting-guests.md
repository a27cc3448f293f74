# What a verdict means once others have played a host's phones

[The precedence](precedence.md) says which of two reports counts. This page is about the reports that are lacking.

## The problem

All rules of evidence spoke of whole hosts: a host's segment was reported, in doubt, written off or damaged. With [stand-ins](stand-ins.md), the phones of one host
are reported by several, and one batch holds phones of several. Reading the rules against that gave five faults, before any phone had moved:

| History | What the verdict did |
|---|---|
| Stand-ins had room for nine tenths of a silent home | Counted none of those decodes, though collectors had acknowledged them |
| That home was then written off | Counted them all as misses |
| A stand-in's batch was damaged | Let the home's absence count in place of its guests' misses, with no sign |
| A host with no phones stood in | Refused its batch if it had joined on air. Otherwise it waited for that host to name its children on the roll, so no host was ever proved gone. |
| A home came back on an empty disk before any proof | Left the two segments before the move unreported, and so a whole match `incomplete` |

## Decisions

**A seat can be unreported by itself.** We had avoided that, since the verdict is `incomplete` either way. It is not after a write-off, and `export` lacked the rows.
Only a home that is partly covered pays for it.

**Damage unreports each home that a guest could change.** Nobody knows whose guests a lost batch had. But no guest goes before a home's own timely or late try,
so a host whose batch has only those keeps it. If the home's own batch is damaged, no guest counts, since that batch may have had a late try.

**A host with no phones owes nothing.** Its silence leaves its guests' homes as they would be without it, and its slow start keeps no phone waiting. The operator gives its last batch
3 s. To make it owe its segments like any host was the other option. A newcomer that died would then hold up the verdict, and keep the run from ever being collected.

**A silence that stand-ins filled needs no proof to end.** If they have a host's phones when the run ends, or when it is back on an empty disk, what nobody played is a miss in doubt.
That cannot flatter a share. It needs the guests as evidence, since the back end may otherwise be what was cut off.
We first asked that the host be off a tower's last roll too. But a host that a scenario kills for good keeps its supervisor on the roll, so one lost segment left any run `incomplete`.
The operator still waits for such a host, and its own account takes the place of the doubt.

**A silent home is waited for only if it is still fed at the end.** A review pointed out that its late tries may yet come, and turn `kept` into `broken`. To wait for every home that is not
proved gone would be safe from that, but a host that hangs for good is never proved gone. One that reads the feed is alive, so the run is `incomplete` until it reports or is written off.
Any other has the limit of a host that is `gone`: its disk may hold a late try of its last seconds.

**A late miss stands even if nobody confirms its lower layer.** The same review found that it became a mere doubt, which a guest then replaced: [Z110](../bugs/Z110-guest-replaces-an-unconfirmed-late-try.md).

**The rule of resumption stays.** A host that takes three segments to resume breaks the run even if others covered for it. The promise is about the process, and the next time there may be no room.

**A late guest is a miss, also in place of an absence.** To drop it would make absence depend on how the decode went. So stand-ins begin no cohort that the deadline cannot fit.

## The segments before the move stay in doubt

A machine that vanishes takes its last one or two segments with it. So a third of the hosts cost up to 1.1% of a run of 60 segments, which is then `incomplete`. From about
100 segments on, it bears them.

We looked for evidence that would excuse them, and found none.

| Evidence | Why it will not do |
|---|---|
| Stand-ins took its phones in the next segment | They do that for a slow host too. |
| Its last batch was on time | An overload can begin just then, and may be why the machine died. |
| The proof came as early as it could | Links outlast a machine by 3 s, but not a kill. So a host that starved for 3 s and was then killed leaves the same rolls. That is [Z402](../bugs/Z402-kill-hides-a-hang.md) again. |
| An early draft that says that all its phones were done | It helps only a host that is nearly idle. At 85% load the phones are done 0.15 s before the turn ends. |

A host that says goodbye leaves no doubt, and nor does one that returns with its disk.

The last row was wrong, since a heavy crowd has a second of head start. [Previews](previews.md) have since ended most of this doubt.

## The checker

The judge ranks each phone's stored reports itself, in `judge/precedence.py`, and holds the export's layer and host against that. A guest has the excuses of its stand-in,
and none of its home's. So a paused stand-in can have no timely guest, and a dead home excuses no late one.

Whether there was room is for a schedule to know. So phones that are out too long, or move without need, are figures that a schedule forbids or demands.

### What the schedules showed

All have `--stand-ins always`, a small crowd and segments of 1 s, and ran once or twice on 3 or 4 cores.

| Mishap | Most segments out |
|---|---|
| A machine vanishes, or a third of twelve | 1, in doubt |
| The guests' receivers are killed | 1 |
| A goodbye, a cut, a zone's cut, a pause, restarts in turn, kills beside lost or half-connected collectors, a newcomer as the last host | 0 |
| None | 0, and no phone moved |

A kill costs nothing here, since links close at once and these crowds take milliseconds. With two hosts of three killed at the crowd that `--fit` gives, the survivor
played about half of their phones, and the rest were `down`. No outcome was late.

They found no fault in the product, and one in the judge. A batch only claims its excuse, so the judge took a cut-off home's decode for present, and demanded that it count.

**A late try beside a timely guest is hard to bring about.** A stopped receiver is absent, and a starved one mostly begins nothing. Only the cohort in which a time slice ends is late.
The first schedule had two such cohorts, which is too near luck. With dearer phones, three receivers and a longer fault it has six.
