# Deadlines that somebody else has confirmed

## The problem

A virtual machine that is frozen with its clock wakes with 2 s of slots in hand, plays them, and finds every decode
timely. H9's fix took such batches back when an answer about the time showed the leap. J34 and J110 are the cases in
which no answer comes: the run ends first, or the host dies. No amount of asking cures that, because the default was wrong.

## The proof

Say that a segment was decoded by instant D of the host's boot clock, and that at a later instant A of the same clock
the run time was at most T. A freeze only ever makes that clock lose time. So the run time at D was at most
T - (A - D), wherever the freeze lay and however long the answer took. If that is within the deadline, the decode was on time.

This needs no notion of agreeing clocks. My first sketch confirmed a batch by any answer that agreed with the bounds,
but an answer that is slow on its way back agrees with anything. Demanding a tight answer would have put a whole run in
doubt once a link grew slower. The proof uses the decode's own slack instead, so a loose answer confirms an early decode.
A receiver that works until its deadline has no slack, which is why it stops 5 ms early. [At first](../bugs/J204-fifty-milliseconds-late.md) 50 ms were allowed instead. Drift is left out, since 200 ppm
over a long cut would use that up.

The proof is plain arithmetic on two facts, so the verdict can do it. That lets a successor on the same boot confirm
batches of which it knows nothing: it just reports its first reading.

## Whose word counts

In J34 the hosts froze together and confirmed each other. Machines on one hypervisor do that, so neither another address
nor another boot id shows independence. A reading therefore starts at the operator, or at a tower that has not heard the
operator for 2.5 s and that [its peers second](../bugs/C38-frozen-tower-confirms.md), and relays pass it on with its age. If the operator is gone and the towers freeze along with the hosts,
the broadcast itself has stood still, and so has run time.

The operator can freeze along with the hosts too, which is B123. So it holds each reading back until a tower, asked afterwards, agrees
with its clock. [That bug's page](../bugs/B123-frozen-operator-confirms.md) has the rule and its rivals. The towers' silence is no
substitute for their word: see [B125](../bugs/B125-freeze-and-silent-towers.md).

## Options that lost

All lost by reasoning, and none was built.

| Option | Why not |
|---|---|
| Hold a batch until it is confirmed | A cut and a kill would turn it into a gap, and so into an absence |
| Collectors note when each batch came | They would have to keep the time, and may freeze with the hosts, as in J34. A batch that a cut delays proves nothing that way. |
| The next batch confirms the one before | The last has none, and each reader would look ahead without a bound |
| A mark for every confirmation | Five million records in a match on 1,000 hosts. The usual batch has its reading before it is sealed, and costs nothing. |
| Hosts ask the store's members too | It helps only while the operator and both towers are gone. A tower that returns gets the time from them. |

## What a tester broke

The first form passed every schedule that was tried, and that proved less than it seemed. The lab's cuts spare the operator, which now
confirms every host's clock, so no batch in them waited long for a reading. With real cuts, `run` left too early (B120) and the next run
ended all hope of a reading (B121). Dating a batch by its slowest receiver also threw away the slack that the proof relies on (B122).

A second tester showed how often no reading can come: after a reboot, a restart or a slower link. What settled most of it is that an unconfirmed
decode is never a miss, since it was on time or its machine stood still. See [C30](../bugs/C30-cut-and-reboot.md) and [C35](../bugs/C35-slow-uplink.md).

The verdict first took every doubt for a possible success once any was of a clock, which could soften `broken` to `incomplete`. It now takes at most
the group's phones in the unconfirmed batches. That still errs towards `incomplete` where such a batch also has absent phones.

A third tester's finds came down to two rules. A doubt about a clock may leave out only a phone that reached its target ([B220](../bugs/B220-kill-hides-radio-misses.md)). And the two ways of a
round trip must be judged apart. A freeze makes questions look slow and answers early, so a slow question loosens nothing ([B222](../bugs/B222-slightly-slow-uplink.md),
[B223](../bugs/B223-steady-delay-without-operator.md)), while a slow answer vouches for nothing ([B221](../bugs/B221-slow-answer-vouches-for-frozen-tower.md)).

## A tower that only members second

A tower and two members that freeze with a host see just what they would if everybody else had died. We first went by addresses ([B228](../bugs/B228-members-on-a-frozen-machine.md)), and then had the
tower confess afterwards ([J210](../bugs/J210-members-frozen-at-other-addresses.md)). Both asked the frozen side. But the other tower knows whether it lived, and says so in its records.

So a reading speaks for both towers only up to the last agreement of the operator or the other tower, and after that for its own. The verdict wants the word of each tower that has a record of the
segment 3 s after the deadline. A record of the same segment will not do: a tower makes that over a second before the decode, and may die in between.

| Option, none of which was built | Why not |
|---|---|
| A later reading of that boot refutes the batch | There is none if the host reboots or stays dead, or the run ends first. And a later freeze of the host alone would refute all since the other tower died. |
| The host goes by its last agreement with whoever shows its leap | The same |
| The tower's record says that it was alone | It dies with the tower, and would put the hosts on the sound side in doubt too |

## What is left

- A relay that freezes after its child did, for the same time to within 50 ms and before the child hears anybody else,
  passes on a reading that looks younger than it is.
- If a tower freezes along with the operator and the hosts, run time stands still with them, and the other tower passes for a fast clock.
- A freeze is hidden if [the way back to the host lastingly slows by its length](../bugs/J211-freeze-and-slower-way-back.md).
- A tower that is alone on air keeps the run time. If it freezes with two members and a host, only its lapse takes those decodes back. That includes the other tower's last 3 s.
- Where the round trips from a host to the operator and from there to a tower add up to over 250 ms, and receivers work until the deadline,
  every batch needs a mark.
- Without the operator, a batch can stay in doubt if the hops to the towers add more delay than its last decode had to spare, and the operator was too far away to show how that delay is split.
  Running the blocks' clocks by the readings would cure that, but would move deadlines whenever an answer is slow. It was not built.

## The rules in detail, as of 0.6.0

### Confirmed deadlines

A machine that is frozen with its clock sees nothing of it, so a host's own clock cannot show that a decode was on time.
A layer counts only with a *reading*: an upper bound on run time, taken after the decode, by which the decode met its
deadline.

| Who answers | Gives as a reading |
|---|---|
| The operator | Its own time, once a tower that it asked afterwards is at most 50 ms ahead of it. |
| A tower | The operator's last reading, or its own upper bound for that instant if that is tighter. After 2.5 s without one, or if the operator is outvoted or not prompt, its own upper bound as of the last question to which the operator, the other tower or two members promptly agreed. If the operator's reading is newer than that, it gives that unchanged. |
| A relay | The latest that it has, with its age |

An answer is *prompt* if it comes no later than the asker's clock expects, give or take 50 ms and that peer's quickest round trip.

A peer's reading is ignored unless it outvotes the peers that are ahead of it. A host asks as each turn ends, so it
usually has a reading before it seals the batch. Otherwise the batch says when it was decoded, and the host reports a
reading in a mark as soon as it gets one, also after the run. So does its successor, whose reading counts if the
machine has not rebooted. A tower also says how the times of its last eight runs relate to the present one, so a host that is back
only for a later run can still confirm its batches. Until then the batch's phones have layer 0, and the present ones are [`in_doubt`](doubt.md#doubt).

If that boot never gets a reading again, because the host was killed or cut off, the phones that had reached their target are `down` or `cut_off`.
They were on time or else stood still, so that hides no miss. Those that the radio kept below it are `in_doubt`.

Every reading has the word of a tower and of another keeper. So neither a tower nor the operator confirms anything by being frozen along
with the hosts. If both freeze, the broadcast has stood still, and so has run time. If both towers are gone for good, the batches since their
last answer stay in doubt.

A tower and two members can freeze along with a host. So for the time since the operator or the other tower last agreed, a reading speaks for its own tower alone.
A decode needs the word of each tower that has a record of the segment 3 s after its deadline, or of the run's last.

A node whose clock leaps also tells its *lapse* in every answer: the run times in which it may have been behind. A tower's or a member's begins when a peer that is now ahead
last agreed with it. A node that has leapt too, and had last agreed with that peer within the lapse, takes on its start. A host then
[takes back](../../docs/internals/nodes.md#receivers) what it sealed since, unless the decodes had more to spare than the leap.

A batch goes by its last decode. A reading is looser by the time that its question took, so a host takes off two parts of that:

- The least that a question to this parent takes, as far as the operator's readings have shown it.
- Any growth of the round trip while answers stay prompt, less what they are late by.

If the rest is more than the decode had to spare, the batch can stay in doubt.

## Later rules, as of 6444f18c

- Phones that reached their target are absent, and not `in_doubt`, if the host was killed or cut off within 1.2 s of sealing them and never learnt the time again.
- If a slow link leaves the readings too loose, the host times its blocks earlier, by 1% of the time and up to 0.4 s.
- Without the operator, decodes stay in doubt if a tower dies for good in the run's last 3 s. A deadline shorter than a segment lengthens those 3 s by the difference.
- Nodes keep the time of a stopped run until the next one begins, so its last decodes get their readings too.
- A step of the wall clock serves only as a hint of a freeze. An operator that has fallen behind takes the time of the towers. A supervisor dates each fault by its own clock,
  which only a reading from the operator puts back.
