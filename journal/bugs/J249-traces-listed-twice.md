# J249: With a trace for each mode, `traces` lists the first mode's files twice, or alone

Status: fixed
Found by: an earlier tester of the readers, who is a model, and who left it as a lead.

## How it showed

`plan --json` had them twice, and the verdict had no others.

## Cause

The first mode's trace also stands in as the group's own. The two outputs each had their own loop.

## Fix

One function lists them for both.

## Cost

The verdict's `traces` now has the modes' files too.

## Test

`tests/cases`, case J249.
