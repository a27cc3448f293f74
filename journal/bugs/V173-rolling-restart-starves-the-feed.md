# V173: With long segments, towers that restart one by one pass for a failed feed

Status: fixed
Found by: an independent tester, a model.

## How it showed

With segments of 8 s, the towers restarted 1.5 s apart, and a host 4 s later. Its gap was `in_doubt`, since its feed had failed.

## Cause

A restarted tower paced its backlog at twice the air's speed, and so needed the lead and the head start to reach new slots. When the other tower restarted meanwhile, those were seconds late.

## Fix

The pace only protects the hosts that read from the tower. With none, it now goes over the slots that it had already sent as fast as it encodes.
Leaving every backlog unpaced while nobody reads was built too. It would change how hosts recover from an outage of both towers, and was not kept.

A longer patience at the host was not built. Those slots were truly late, and a full crowd would have missed.

## Cost

None known. What it had not sent is paced as before, so it needs as long to catch up as it was down. On an empty disk, that is the lead and the head start: [V204](V204-empty-tower-catches-up-slowly.md).

## Test

`Towers.OneThatRestartsWithNoReaderTakesNoTimeOverWhatItHadSent`, and the case V173.
