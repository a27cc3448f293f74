# T501: Going back to 0.5.0 for a few seconds drops every acknowledged report

Status: fixed
Found by: an independent tester, a model.

## How it showed

Release 0.5.0 started on the data directories of 0.6.0, and set their sound databases aside as damaged. Back on 0.6.0, a fetch had 0 of 144 outcomes.

## Cause

Reports went to format 5 in 0.6.0, but a directory's label stayed at 4. So 0.5.0 accepted the directory, and took reports that it could not read for damage.

## Fix

Labels have format 6, which every earlier release refuses before it opens a database. The build fails if the format of reports passes that of labels.

A whole report of a newer format is refused wherever a store is opened, salvaged or judged, and is never damage. A run's settings rose to format 5,
so 0.6.0 refuses a run's directory too, where it would have called every report damaged.

A directory is protected once a node of this version has started on it. Nothing reads back files that 0.5.0 has already set aside.

## Cost

Release 0.6.0 refuses these directories too.

## Test

`test_a_run_is_fetched_whole_from_upgraded_nodes` in `tests/compat` checks every label.
`Collectors.AReportInANewerFormatIsNoDamage`.
