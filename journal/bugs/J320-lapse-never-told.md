# J320: Late decodes stay confirmed if the host never hears of its frozen tower's lapse

Status: open
Found by: the fixer of J210, who is a model.

## How it showed

As [J210](J210-members-frozen-at-other-addresses.md), but the tower died before the network returned. Three segments that were 2 s late counted as on time, and the run was `kept`.

## Cause

It is what the fix of J210 left: the tower must learn of its leap and tell the host, and the host's mark must reach a collector. By reading, the same happens if the host dies first,
or if `run` ends the run first. In one trial in which the network returned after the host's last segment, the mark came in time.

## Fix

| Option, none of which was built | Why not |
|---|---|
| The host goes by its own last agreement with the operator or the tower that shows its leap | It covers only the tower's death. An operator that returns during a freeze of the host alone would make that host absent for all its time away. |
| A batch says that only members seconded its reading, and the verdict lets a later reading of that boot refute it | This is the one to try, since a successor could report that reading. It changes the reports' format, and must tell this freeze from a later one of the host alone. |

## Cost

None.

## Test

`tests/bugs`, case J320, which is expected to fail.
