# KB29: A new session strands running receivers

Status: open

Found by: the [check of live video](../checks/live.md), by a model.

**How it showed.** Without its state file, or with another plan, `send` begins a new session. Running receivers only say that they need the new file. This bug's
other parts fell with [Z1801](Z1801-stalled-input-holds-its-last-segment.md).

**Cause.** `receive` reads its session file once.

**A fix to try.** Read the file again while other packets come. A new plan also needs a new playout and output. It was not tried.

**Test.** The case in tests/cases/live/test_reception.py.
