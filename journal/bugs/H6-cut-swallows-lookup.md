# H6: A cut of 1 s costs three segments where nodes are known by name

Status: fixed
Found by: an independent tester of the hosts and the feed, who is a model.

## How it showed

A host was cut off for 1 s, from its name server too. The run was `broken`, with 1,200 outcomes `feed`.

## Cause

Every dial looked its name up again, one at a time. A question that the cut swallowed held up all later ones until it timed out.

## Fix

`AddressBook` remembers each name's last addresses. A dial takes those at once, and the name is looked up again on the side, once at a time. Only a name's first dial can still wait. The store's client looks names up by itself, but has `plan_ahead` segments to spare.

## Cost

After a name has moved, one more dial goes to the old address.

## Test

`tests/cases`, case H6.
