# Which outcome counts if a phone is reported twice

A host that restarts on a stale disk, or by a stale clock, reports segments that its predecessor has reported. Up to 0.7.0, present went
before absent, and then the lower layer. That looks cautious, but it lets the process that knew least decide. Three bugs in a row showed
it: [V413](../bugs/V413-gap-overwrites-acknowledged-outcomes.md), [V481](../bugs/V481-killed-while-in-the-past.md) and V501 each got an exception,
and [V500](../bugs/V500-unfed-in-the-past.md) was left. Hosts that stand in for others will make such overlaps ordinary.

## What we want

1. The outcome is a pure function of the set of reports. Copies of a run are fetched at different times and in different orders.
2. Nothing improves on a try that was late or crashed. Otherwise a second try would be a way around the deadline.
3. Nothing else undoes a timely decode, which a collector may have acknowledged and a user exported.
4. No reported miss becomes an absence.

## Options

We checked each in a Spin model of one phone and segment. It had two processes of its host, two stand-ins that two deciders ordered at
will, and two copies that got the reports in any order, also twice. The model has no clocks.

| Rule | Result |
|---|---|
| The first report to arrive | Breaks 1. |
| The best outcome | Breaks 2. |
| Present, and then the lower layer | Breaks 3. |
| A fourth exception, for a process that was corrected later | Not built. It misses one that is killed first. |
| **A fixed order of standings** | No error in 193,601 states. |

The order is in `src/results/outcomes/precedence.h`. Each batch is first judged by the rules of evidence, as before.

## Where the code differs from the model

- **A result that the radio alone decided is sure, even from a block that lacked slots.** A phone gets `feed` whenever a missing slot
  could have helped it, so `none`, `loss` and `rank` are what the whole block gives. With the model's "whole block only", V500 would
  have returned for any acknowledged decode whose host lacked one slot.
- **There are seven standings, and not five.** With doubt simply above absence, V501 came back: a paused phone's confirmed decode gave way
  to an unconfirmed one from the past. To put all unconfirmed decodes below absence would excuse one that may have been late, wherever a
  successor says `down`. So an unconfirmed decode that reached its target stands below an absence with a layer, and above one without.
- **V413's rule stays.** A batch that only stands for a gap is set aside if its host has another. We expected the order to replace that.
  But such a batch must leave before the evidence is weighed, or it passes for a host that listened in vain. The exceptions of V481 and
  V501 remain only for runs of format 6.

A host's missing slots, crashed seats and doubt now come only from the batches that count. Before, `explain` replayed a phone without the
slots that the losing process had lacked.

## Guests

A stand-in reports its guests in its own batch, by their places in the home's `HandoverOrder`. That order steps through the seats by the golden
section, so one range stands for a like share of every group. A guest's late try is only "untried", since it gets the time that is left over.
So is a phone that its home never began.

Guests have no rules of evidence of their own. They are dropped if their batch is unconfirmed or frozen, lacked slots or claims an excuse.
That can drop a radio miss, but the home's absence is then replayed, which finds it again.

[Counting guests](counting-guests.md) has what becomes of a home that is silent, lost, damaged or written off.

## Cost

None where a host has one batch, which is moved as before.

## Facts in place of causes

The first order went by an outcome's cause, which later rules relabel. Format 8 changed it in four ways.

| Change | Why |
|---|---|
| A late try is a stored fact | [KB6](../bugs/KB6-guest-hides-a-late-home.md) and [KC1](../bugs/KC1-guest-hides-a-relabelled-miss.md) |
| A batch is set aside if another process of its disk refutes its clock | [KB1](../bugs/KB1-outcome-gives-way-to-a-worse-one.md) |
| Of the untried, the higher layer counts | The same |
| A home's timely decode goes before any guest's, and a difference breaks the run | One host's key could lower any phone's outcome (KB32). Each phone's result follows from the seed, so two that differ show a faulty host. |

## Tests

`precedence_test.cpp` draws 3,000 overlaps of up to four processes, from what befell each phone and not from the standings. It checks the four
rules. The checker's judge has the order too, written anew from the stored bytes.
