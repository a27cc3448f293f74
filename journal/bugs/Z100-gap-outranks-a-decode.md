# Z100: A pause that became a crash's gap outranks a confirmed decode

Status: fixed
Found by: a model's reading of the fix of [Z401](Z401-leap-hides-a-crash.md), beside [the precedence](../decisions/precedence.md). No release has it.

- Showed: only in a unit test. It needs a later process that reports the same segments, as on an empty disk.
- Cause: that fix makes the batch `failed`, but did not say that it stands for a gap. So it read as a decode that met a corrupted packet, and the lower layer won.
- Fix: it now says so.
- Test: `Precedence.APauseThatBecomesACrashsGapUndoesNoDecode`.
