# V311: After an upgrade, a fetch cannot make an earlier release's dropped plans again

Status: open, with no case
Found by: a model's test of 1033be44.

## How it shows

0.5.0 airs 5,010 segments of a video with `variation = 0.2`, to groups with ranges of loss. The cluster is upgraded, and a fetch says `kept`. The next run drops the plans.
A fetch into a new directory then reads `incomplete`, for lack of them, two times of two. Its rows are right, and the first directory stays `kept`. Promise: D59.

## Cause

`plan_again` has only today's planner, and keeps a plan only if hosts heard it. The store drops plans whichever release made them.

## Why it is open

No fix was tried, for lack of time. The store could keep another release's plans until the run expires. The tester's script needs the earlier program, which the tests do not have.
