# L6: One flipped bit in `outcomes.db` drops outcomes with no word of damage

Status: fixed
Found by: an independent tester of the clients, who is a model.

## How it showed
After a flip in a page's count of cells or in a row's key, `kept` became `incomplete` with "The simulation did not finish" and no note.
`export` left the rows out, with status 0.

## Cause
Only rows that SQLite returned were checked.

## Fix
Each segment's rows are compared with the lists, in one snapshot, so that a writer cannot cause a false alarm. The small tables of runs and
writers, and the log, are checked when the reader starts. A check of the whole file when outcomes are lacking would have missed a tower's record,
and would have run at every look of the live page.

## Cost
Each segment's read also parses one list for each incarnation. Not measured.

## Test
`tests/cases`, case L6. `DamagedStore.ListsAndRowsThatDisagreeAreNoticed`, and `LostReports.SoDoesOneThatIsListedAndGone`.
