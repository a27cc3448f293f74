# Q103: Nobody stands in for a host that keeps stopping briefly

Status: fixed
Found by: two independent testers, both models, at e09af1e2. The second called it Q202.

A host was stopped for 0.4 s in every 0.8 s, as by a CPU limiter. Its phones were `paused` for ten segments and none moved, although one long stop left no phone out.

## Cause

A brief stop voids a whole turn, but a move needed 750 ms of silence, and the probe reads stopped time as idle.

## Fix

A turn in which the host or one of its receivers was away [voids its claims](../decisions/claims-lapse.md), and its trials begin only once turns pass undisturbed.

## Test

Case Q103, and the mishap `ATenthStutter`.
