# O18: A store member deletes any folder called `etcd` in its data directory

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

A member started on a directory with a user's `etcd/` removed it, with no word.

## Cause

It took the folder for what a crash of 0.2.0 had left, and a node adopted any directory without a label.

## Fix

A directory without a label is refused if it has a name that some role would delete or replace, which also keeps a tower
out of a stored run. In a labelled one, `etcd/` is imported only if it has etcd's own `member/`. Refusing every
directory that is not empty was rejected: a fresh volume has `lost+found`.

## Cost

None.

## Test

`DataDirectory.IsRefusedIfItHasNoLabelAndFilesThatTheNodeWouldDelete` and
`StoreStart.LeavesAFolderAloneThatOnlyHasEtcdsName`.
