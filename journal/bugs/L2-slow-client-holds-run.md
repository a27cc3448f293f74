# L2: One slow client of the live view keeps `run` from printing its verdict and from ending

Status: fixed
Found by: an independent tester of the library and outputs, who is a model.

## How it showed

A client that sent one header line a second kept `run` alive for as long as it liked, with the verdict still in its buffer.

## Cause

The server's destructor waited for every connection, and a request had no time limit as a whole. Standard output was flushed after that.

## Fix

The verdict is flushed at once (L15). `PageServer` gives a caller 10 s to ask, and waits for none at its end. See [page-server.md](../decisions/page-server.md).

## Cost

None.

## Test

`tests/cases`, case L2, and `Pages.SilentCallersKeepNobodyOutAndDoNotHoldUpTheEnd`.
