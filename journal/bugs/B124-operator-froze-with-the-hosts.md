# B124: If the operator froze along with the hosts, they never learn of it

Status: fixed
Found by: an independent tester of J34's fix, who is a model.

## How it showed

The machine with 12 hosts and `run` was frozen with its clock for 1.15 s, and both towers were elsewhere. The second tier counted 64 late
outcomes as on time, and the first was `in_doubt` from then to the end of the run.

## Cause

J34's fix gave every host the operator's three votes. With a sibling's one they tied with the towers' four, and a peer that was ahead needed
more. So the first tier never leapt, and the second heard nobody who was ahead.

## Fix

A freeze only ever puts a clock behind, so two or more peers that are ahead now win a tie. The towers thus move the first tier, and three
relays move their child. One fast clock still wins nothing, as case H10 shows.

## Cost

Two peers whose clocks jump forward alike can move a host against as many votes.

## Test

`tests/cases`, case B124. `Vote.BothTowersWinATieWithAnOperatorAndARelayThatStoodStill`.
