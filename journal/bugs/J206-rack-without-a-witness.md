# J206: A rack that is cut off has sure misses if no other host was prompt

Status: fixed
Found by: the fixer of the verdict, who is a model, from a limit that the manual admitted.

## How it showed

Two hosts were cut off together while the only other one was paused. The run was `broken`, with three segments `feed`.

## Cause

Hosts that hear only each other may be a rack, or all that is left when the back end loses its link. Without a prompt witness the rule took the second.

## Fix

Their misses are `in_doubt` if a host that claims no cut had those slots late, or if one was paused. If all hosts that ran heard only each other, the
back end lost its link, and that stays `feed`. A dead host does not raise the doubt, so a brief restart cannot hide such a failure.

## Cost

A host's long pause during a failure of the back end's link puts those segments in doubt.

## Test

`tests/cases`, case J206. `MissingSlots.AndAreInDoubtIfAHostThatClaimsNoCutHadThemLateOrWasPaused`.
