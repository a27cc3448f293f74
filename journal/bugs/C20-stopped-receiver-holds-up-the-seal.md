# C20: A stopped receiver and then a kill of its host leave the run `incomplete` for ever

Status: fixed
Found by: an independent tester of the cluster, who is a model.

## How it showed

With a deadline of 3 s, a receiver was stopped and its host was killed 4 s later. Two segments of all the host's phones
stayed unreported, although its disk was sound. 0.4.0 called the run `kept`.

## Cause

The seal waited for the stopped receiver until the deadline, while the segments were owed from the end of their turns. The kill
took them.

## Fix

A segment does not wait for a receiver that was stopped, killed or broken in its turn, since nothing that it decodes later
would count. It still waits if the host lacked slots, because the verdict may then find those phones present.

## Cost

An absent phone that would have decoded after its turn now has no layer.

## Test

`tests/cases`, case C20. `HostRunTest.NoSegmentWaitsForAReceiverThatWasStoppedInItsTurn`.
