# N7: The worst phone's bound is 99.6%, and a phone gets nothing

Status: fixed
Found by: an independent tester of the planner, who is a model.

## How it showed

At `min_budget` one phone in 3,000 got 0 segments of 30. It did so on steps that alternate, in a block of
1,523 slots, and on a trace that loses every 40th packet but for ten strays.

## Cause

A ranking stood for a proof. Above 640 slots only about 110 phases were ranked. A stray loss hid the trace's
period, so its proof was skipped, and the ranking that took its place tried one fraction of each packet.

## Fix

Nothing is ranked any more.

Phases are cut into stretches. One phone stands for a stretch and loses every slot that moves to another step
within it, so it does no better than any phone in the stretch. Each stretch gets a certificate.

Every trace is swept at every offset, whatever its length or period. That also holds beside independent
losses and shared fades, where the worst offset used to be ranked and sampled.

Two more faults of the kind went with it. The certifier stopped at the first phase that failed, and its
figure was then printed as the worst. And an offset that failed a few frames in a hundred could pass as
chance in a long run. It now does so only if it costs a phone less than one segment.

[Proofs for a few samples](../decisions/planner-proofs.md) has the options that lost.

## Cost

Up to one slot in 72 on steps: 1,560 for the script, where a ranking of all phases gave 1,527. The trace takes
129 for 128. Layers that are promised on steps or traces stay dense, so they decode more slowly. A trace under
shared fades can take a third more slots, or far more under heavy ones.

## Test

`tests/cases`, case N7. `Certifier.FindsANarrowOffsetThatAStrayLossHides` and
`FindsAPhaseThatIsATenThousandthWide` fail without it. `BoundsEveryOffsetOfATraceClosely` and
`BoundsEveryPhaseOfALargeBlock` try offsets and phases one by one.
