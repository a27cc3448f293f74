# B22: A tower refuses its directory again after the step that it advised

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

With both labels damaged, a tower said to delete them. It then refused the directory, since that had no label and held
`run.json`.

## Cause

Two fixes met: S14's advice, and O18's refusal of an unnamed directory with files that a node would replace.

## Fix

A node that gives the advice keeps the damaged label as `node.json.damaged`. That marks the directory as a node's, until
new labels are written. The tester proposed to name the other files in the advice. But those are a tower's plans, or all
that a member of 0.2.0 has.

## Cost

One small file in a directory that was refused.

## Test

`tests/cases`, case B22. `DataDirectory.KeepsItsFilesOnceItsDamagedLabelsAreDeletedAsAdvised`.
