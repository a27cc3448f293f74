# T981: A host that is frozen from outside gets the wrong time and length

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

A host was stopped with SIGSTOP at 11.6 s, for 5 s. Page and text said "unreachable at 14.51 s for 2.18 s", and charged a segment to "No known fault".

## Cause

The spell was dated by the timeout of its link. It then hid the host's own account of its standstill.

## Fix

A link that timed out dates the spell by its last word, for any role and for cuts too. A host's own standstill takes the place of a spell that it explains,
and is logged beside any other.

## Cost

A cut, or another role's freeze, may be dated up to a second early.

## Test

`Operator.DatesASilenceByTheLastWordAndThenByTheHostsOwnAccount`, and case T981 of `tests/cases`.
