# H1: `run` never ends if the shell left it a child

Status: fixed
Found by: an independent tester of the hosts, who is a model.

## How it showed

`layercast run s.toml --out run 2> >(tee run.log)` had no verdict after 40 s, for a run of 3 s.

## Cause

At its end `run` waited for every child of its own. The shell had made `tee` one of them, and `tee` waited for `run` to close the pipe.

## Fix

Each supervised node remembers the process groups of its starts, and waits for those alone. They hold what a killed host leaves
behind, whose CPU the run counts. Waiting for a group at each death would be simpler, but would stop the operator's loop while
thousands of receivers die.

## Cost

None.

## Test

`tests/cases`, case H1.
