# B125: A late decode is confirmed if the operator freezes with the hosts and both towers stay silent

Status: fixed
Found by: the fixer of B123, who is a model.

## How it showed

The machine with the hosts and `run` was frozen with its clock just before the last segment, and both towers were then silent
for 4 s. That segment's late decodes counted as on time.

## Cause

It is what the fix of [B123](B123-frozen-operator-confirms.md) left. After 2.5 s without a tower's word, the operator trusted its own clock.

## Fix

The operator gives no reading without a tower's word, however long that takes. Towers that come back settle the batches either way.
If none does, the operator sees the same whether or not it froze, so the batches are in doubt.

We first left this open, to spare the runs whose towers are dead at the end. That was the wrong default: it chose a false `kept` over a true
`incomplete`. Our idea then was to ask a store member or a collector as a further witness. It loses by reasoning. In this very case they are
on the frozen machine, and neither an address nor a boot id shows that they are not. Their agreement would again be overturned by a tower
that wakes.

A tower that freezes along with the operator and the hosts still confirms. Two of the three keepers and the broadcast itself have then stood still,
which is what run time goes by. The third looks exactly like a fast clock, which is one fault and must leave nothing in doubt.

## Cost

If both towers are gone for good, what the hosts decode after that is in doubt: the 2 s of the lead and the segments whose decodes were
not yet confirmed. A run whose towers both die in its last seconds was `kept`, and is now `incomplete` until one of them is back.

## Test

`tests/cases`, case B125. `HeldReadingsTest.NoSilenceOfTheTowersStandsForTheirWord` replaces the two tests of the wait.
