# T963: Nodes on one machine share one user under systemd

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

By reading: a host could signal a tower or member beside it, and probably read its key.

## Cause

`layercast@.service` had `DynamicUser=yes` and no `User=`, so systemd named every instance's user `layercast`.

## Fix

`User=layercast-%i`. The longest name, `layercast-collector-3`, is within systemd's 31 characters.

## Cost

At the first start after an upgrade, systemd gives each data directory to its new user.

## Test

`tests/cases`, case T963, which only reads the unit. Neither the bug nor the fix was tried under a real systemd.
