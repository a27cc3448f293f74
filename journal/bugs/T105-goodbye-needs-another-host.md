# T105: A host that said goodbye is `in_doubt` whenever no other host is up

Status: fixed
Found by: an independent tester of the core under load, who is a model.

## How it showed

One host of two left at 3 s, and the other was down from 12 to 15 s. Eight segments of the first were `in_doubt`.

## Cause

Each segment of a lost host needed another host that had the block and had heard a collector. Where there was none to ask, the answer counted as no.

## Fix

A host that is known to be lost is also `gone` wherever a gap would be `down`, if a collector called the roll and it is not on it.
The first proof that a host has vanished still needs another host, or a back end that lost its uplink would find all hosts gone.

## Cost

The verdict reads one more segment's reports for each segment that has a silent host. Runs of 0.6.0 keep the old rule.

## Test

`FaultSweep.NorDoesAGoodbyeBesideRestartsOrALostCollector`. It found that the first form of the fix still failed if the other host had only just restarted.
