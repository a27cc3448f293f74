# V26: After a restart, a host's gauge of unacknowledged reports is 0 while it holds the only copies

Status: fixed
Found by: an independent tester, a model.

## How it showed

With the collectors down, `layercast_host_reports_unacknowledged` was 20. After the host had restarted on its disk it was 0, and SIGTERM did not wait for those reports.

## Cause

The reporter counted only the reports that its own process had made.

## Fix

It counts all that it finds in the spool, until two collectors have listed them. A host that is asked to end also waits until the spool is read.

## Cost

Until two collectors answer, a restarted host also counts reports that they had acknowledged before, and takes 3.5 s to end.

## Test

`Collectors.ASuccessorOwesWhatItFindsInTheSpool`.
