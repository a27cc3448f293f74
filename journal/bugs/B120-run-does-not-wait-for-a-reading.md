# B120: After a cut across the end, `run` does not wait for the host's clock reading

Status: fixed
Found by: an independent tester of J34's fix, who is a model.

## How it showed

A host was cut off from everybody, the operator too, until after the run. `run` ended as soon as the batches were in, and said
`incomplete`. A fetch a moment later said `kept`.

## Cause

`run` looked only at each incarnation's last batch. After a long cut that has no layer, so it needs no reading. The ones that did lay before it.

## Fix

It walks back to the last batch with a layer. It also waits 6 s for a reading, and no longer 3 s, since after a cut a host's other
links may open later than those to the collectors.

## Cost

One more read for each segment of such a cut, at each look, and 3 s more where no reading comes.

## Test

`tests/cases`, case B120.
