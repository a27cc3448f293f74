# O51: A collector that is short of room can never erase an expired run

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

With 700 kB free, a run of 1.3 MB expired. The collector filled its disk in the attempt to erase it, and tried for ever.

## Cause

One transaction deleted the whole run, and SQLite's log gets a copy of each page that it frees. That transaction also held the
thread that stores new reports for as long as it took, which was a lead of its own.

## Fix

A run goes 128 kB at a time. Each piece strikes its rows off the writers' lists, so the file passes its checks after a crash
between two. The log is moved into the file before each piece, and other work queues between them. Hosts' spools use the same code.

## Cost

Up to three syncs for each piece. The time for a whole match was not measured.
The move of the log needed room too: [B262](B262-log-that-cannot-be-moved.md).

## Test

`tests/cases`, case O51. `ReportStoreTest.ALargeRunGoesInSmallPiecesThatLeaveTheListsTrue`.

## A disk with no room at all

A collector now keeps 384 kB in the file `room-to-erase`. It frees them when a piece fails, and takes them again if it can once the run is gone. Case O51b shows it.

A salvage, and a rebuild of the store, need room for a second copy of the data. No reserve could be that large. The node names its full disk, keeps its files, and goes on once there is room.
