# S365: Under the systemd unit, the manual's backup has no data

Status: fixed
Found by: reading, by a model that had not written this part.

## How it showed

`tar` succeeded, and archived one symbolic link. The restore left the old files as they were.

## Cause

With `DynamicUser`, `/var/lib/layercast/NAME` is a link into `/var/lib/private`. The manual archived the directory above it.

## Fix

The manual names the node's own directory throughout, and empties it through the link.

## Test

`tests/cli/test_backup.py`.
