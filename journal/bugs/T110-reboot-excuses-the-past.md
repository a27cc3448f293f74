# T110: One reboot turns a host's earlier, acknowledged outcomes into `down`

Status: fixed
Found by: an independent tester of the core under load, who is a model.

## How it showed

The operator was dead and one tower was cut off, so no decode could be confirmed for both towers. A host rebooted at 20 s. Its phones were `down`
from segment 3 on, and the run was `kept`.

## Cause

Every unconfirmed batch of a killed process was put down to the kill, however old it was. A goodbye did the same.

## Fix

A host marks each batch that is still unconfirmed 1.2 s after its seal. Its later end does not excuse a marked batch, which stays `in_doubt` until a
reading confirms it. A slow link or a reboot by itself leaves no more doubt than before.

| Also considered | Against |
|---|---|
| Date the death by the process's later batches | With segments of 6 s, a kill would still excuse a turn that had ended 6 s before it. |
| Mark only batches that no reading at all has followed | Built first. The first script still failed, since one tower had answered. |
| Let one tower and the members confirm | They can freeze together: see [J210](J210-members-frozen-at-other-addresses.md). |

## Cost

One more mark for each batch while the operator and a tower are both away. The first script's run is `incomplete`.

## Test

`tests/cases`, case T110. `HostClocksTest.AKillExcusesNoBatchWhoseReadingWasAlreadyOverdue`.
