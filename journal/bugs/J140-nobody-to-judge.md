# J140: A group with no phone within its coverage keeps its promise

Status: fixed
Found by: an independent tester of release 0.4.0, who is a model.

## How it showed

A group of one phone with a small `coverage` was `kept`, at 0 outcomes of 0. A note said so, but the status was 0.

## Cause

Only a group whose phones were all absent counted as never present.

## Fix

The run is `incomplete`. A refusal was rejected, since the other groups' figures are still true. Runs that were stored
before keep their verdict, by a mark in the settings.

## Cost

A rehearsal with very few phones and a `coverage` may now exit 1.

## Test

`test_a_group_with_no_phone_to_judge_is_not_kept`.
