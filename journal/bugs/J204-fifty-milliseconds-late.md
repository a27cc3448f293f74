# J204: A decode that is up to 50 ms late is confirmed

Status: fixed
Found by: the fixer of the verdict, who is a model, from a limit that the manual admitted.

## How it showed

With segments of 20 ms and 10 ms to decode, a host froze with its clock for 45 ms. All 80 outcomes of the next 20 segments that we checked were on time.

## Cause

A receiver that works until its deadline has nothing to spare, and no reading is exact. So readings were allowed 50 ms.

## Fix

The allowance is gone. Receivers stop counting layers 5 ms before the deadline instead, or a twentieth of the margin if that is less. So the inexactness
comes out of the time to decode.

| Option | Why not |
|---|---|
| No allowance and nothing else | An overloaded host's batches would all be in doubt |
| Take the layers from the last decodes at the seal | It would take their earlier layers too, and one slow reading could take everybody's |
| List the last decodes' seats in the batch | Overload, which is one fault, would leave some outcomes in doubt |

A tower still follows an operator that slips by up to 50 ms, so run time itself stands still for such a freeze of the operator.

## Cost

Up to 5 ms of each deadline. An overloaded host needs a mark whenever its reading is looser than that. A successor reports each reading that is
2 ms better, where it was 25 ms.

## Test

`tests/cases`, case J204. `TimelinessTest.NoFreezeAndNoDelayOfAnAnswerConfirmsALateDecode` now allows nothing.

## Left over

The towers follow an operator that slips: [V131](V131-operator-slips.md).
