# X4: Silent connections with no keys take both towers out

Status: fixed
Found by: an independent tester of misuse and odd input, who is a model.

## How it showed

With a limit of 512 files, 600 silent connections to each tower's metrics port made the next run fail.

## Cause

The server accepted every connection, and queued it without limit. The ports for links had no limit on unfinished handshakes either.

## Fix

`PageServer` holds 64 connections, and a new one pushes out the oldest. See [page-server.md](../decisions/page-server.md).

A port for links holds unnamed callers up to a quarter of the limit on files. There a newcomer pushes out only one that has had
half a second, since a thousand hosts may rightly dial at once. etcd's two ports are etcd's own, and have no such limit.

## Cost

A flood delays new links by half a second for each quarter of the limit.

## Test

`tests/cases`, case X4, and `Pages.SilentCallersKeepNobodyOutAndDoNotHoldUpTheEnd`.
