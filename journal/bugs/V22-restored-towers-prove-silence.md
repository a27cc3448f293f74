# V22: Restored towers and collectors turn segments that aired into `off_air`

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

- Harm: made-up rows blame the towers where outcomes should be unreported. The verdict was `incomplete` each time. Promises: D8, D11, D146.
- Steps: back up the collectors and towers on air, while all hosts are away by SIGTERM. After a later run, restore those five, and fetch anew.
- Figures: 32 of 80 rows are `off_air`. The run's own directory has none.

## Cause

A restored tower reports that its predecessor ended at the backup, and that counted as proof of silence until the end of the run.

## Fix

Past the last segment of which any node left a report, the towers' gaps prove nothing, and the outcomes are unreported. That holds however the disks were restored.
[KA37](KA37-all-nodes-restored.md) has the case of a run that goes on afterwards. Runs of earlier releases keep their rule.

## Cost

If both towers and every host really were down until after the end, those segments are unreported too, and the run `incomplete` where it was `broken`.

## Test

`tests/cases`, case V22.
