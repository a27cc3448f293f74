# Q938: A host with a full disk slows with every segment

Status: fixed
Found by: an independent tester, a model, at e09af1e2. A review of the code called it KC3.

One host's disk was full for a run of 25,000 segments of 4 ms. Its CPU time rose to a whole core within a minute, its phones missed 7,036 of 50,000 outcomes, and the run was `broken`.

## Cause

Reports that the disk refuses stay in memory. Four loops walked all of them, or all that were unacknowledged: for each new report, each delivery, each answer of a collector, and each try of the disk.

## Fix

The first touches only new reports. The next two work on inventories, whose size goes with the incarnations. A disk that is failing is offered 256 reports at a time.

Memory still grows by one report for each segment while the disk is full. To drop those that all collectors hold would end that, but the spool would then never get its copy.

## Test

`Collectors.AFullSpoolMakesNoReportDearerThanTheLastAndThenTakesThemAll`.
