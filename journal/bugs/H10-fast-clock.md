# H10: One host's fast clock takes the other hosts off the feed for good

Status: fixed
Found by: an independent tester of the hosts and the feed, who is a model.

## How it showed

One host's clock gained a twelfth for 30 s. About 3,600 outcomes changed on the other three, which never recovered.

## Cause

Any answer that was ahead replaced the bounds, and one that lagged by over 50 ms was ignored. So the fastest clock won.

## Fix

A node keeps each peer's last answer, and lets them vote when one contradicts its bounds. The operator has three votes,
a tower two, and a relay or member one. That covers a fast tower as well as a fast host, which a fixed ranking would
not.

Going back needs two peers that insist for 4 s. Without that wait, hosts would follow towers that had just been frozen
with their clocks, in the second before the operator puts those right. A new disagreement makes a node ask all its peers
at its next beat, so that a node which was frozen itself soon has the votes to catch up.

## Cost

A node that was frozen with its clock, and has no link to the operator, may need a second answer, up to a beat later.

## Test

`tests/cases`, case H10. The `Vote` tests.
