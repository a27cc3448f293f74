# V357: With long blocks, collectors that restart one by one prove no cut

Status: open
Found by: an independent tester, a model, and repeated by another.

## How it showed

While a block with a spread of 9.5 s left, each collector was down for 1 s in turn. Then a host was cut off. Its phones stayed present in that segment, so any miss of theirs is `in_doubt`.
If one collector is spared, they are `cut_off`.

## Cause

A tower's record names only the collectors that answered it for as long as the whole block left. So does a host's batch.

## Fix

A cut needs a collector only for the slots that the host lacked. With [this patch](../patches/collectors-by-slot.patch), a tower's record says from which slot on each one answered,
and a host's cut is proven if it lacked no earlier slot. Case V357 and its control then passed, once each, and so did P7 and J206.

It is not applied. It makes more phones absent, so a mistake in it could give a false `kept`, and neither the other absence cases nor the unit tests were run on it.
It leaves the rule for zones, and the hosts' own word on the collectors, as they are.

## Cost

None.

## Test

Case V357, which is expected to fail.
