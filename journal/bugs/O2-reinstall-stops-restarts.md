# O2: After the program is installed again, no supervisor can restart its node

Status: fixed
Found by: independent testers of the operator's tools and, as A2, of the design's assumptions. Both are models.

## How it showed

After a new file had taken the program's name, a node that died never came back. Its supervisor lived on, and logged nothing.

## Cause

The supervisor read `/proc/self/exe` at each start. Linux adds ` (deleted)` to that once the file is replaced. The failed start was retried for ever, in silence.

## Fix

The supervisor executes `/proc/self/exe` itself, under its old name, and logs each start that fails. A local `run` does the same.

Reading the path once at the start was the other choice. After a real upgrade that would restart one node as a newer version,
which its peers refuse for the rest of the run. The kernel names a process after the file that was executed, so `main` sets its
name again.

## Cost

A node keeps its version until its supervisor is restarted. Receivers and etcd are still found by their paths.

## Test

`tests/cases`, cases O2 and A2.
