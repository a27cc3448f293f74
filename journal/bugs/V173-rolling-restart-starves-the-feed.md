# V173: With long segments, towers that restart one by one pass for a failed feed

Status: fixed
Found by: an independent tester, a model.

## How it showed

With segments of 8 s, the towers restarted 1.5 s apart, and a host 4 s later. Its gap was `in_doubt`, since its feed had failed.

## Cause

A restarted tower paced its backlog at twice the air's speed, and so needed the lead and the head start to reach new slots. When the other tower restarted meanwhile, those were seconds late.

## Fix

The pace only protects the hosts that read from the tower. With none, it now catches up as fast as it encodes.

A longer patience at the host was not built. Those slots were truly late, and a full crowd would have missed.

## Cost

None known. A tower that has a reader from its start is paced as before.

## Test

`tests/cases`, case V173.
