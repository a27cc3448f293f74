# B262: A running collector that is short of room fills its disk instead of erasing a run

Status: fixed
Found by: an independent tester of the store's fixes, who is a model.

## How it showed

With 400 kB free and over 500 kB of new pages in SQLite's log, a run expired. The disk ended full, and the run stayed.

## Cause

The fix of O51 moves the log into the file before each piece, so that the piece can reuse the log's room. That move must first
grow the file by the log's new pages, up to 4 MB. It took all the room there was, and failed.

## Fix

A collector reserves the file's room for new pages, with `fallocate`, before it commits them to the log. The move then needs no
room, and a disk with 0 bytes free erases too. The file's visible size does not change.

My first version began to reserve at the size that SQLite reported on opening. That left out the tables' first pages, which a
new file has only in its log, and the case still failed. It now begins at the file's own size.

A ballast file would also work, but it takes 5 MB for good and needs rules for when to make it again. It was not built.

## Cost

One system call for each commit that adds pages; the time was not measured. A collector on a full disk stops acknowledging up
to 4 MB sooner. On a file system that cannot reserve, it erases as before. Hosts' spools reserve nothing.

## Test

`tests/cases`, case B262. It leaves no room at all, so that short runs show the fault on a machine of any speed.
