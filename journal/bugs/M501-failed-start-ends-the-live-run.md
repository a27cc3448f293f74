# M501: A run that cannot start ends the one on air

Status: fixed
Found by: an independent tester of release 0.5.0, who is a model.

## How it showed

A host was dead while a run was on air. A second `run` failed with status 4, and the first ended as `incomplete`.

## Cause

`run` stored its settings, which ends the last run, before it asked whether the nodes could serve it.

## Fix

The nodes try the new run first. See [Taking the air](../decisions/taking-the-air.md).

## Cost

Replacing a run takes as much longer as the trial, and up to 3 s more while a spare is away. The operator then sends the settings to
every host. Case J208 replaced a run while a host was dead; the host now dies just after the trial.

## Test

`tests/cases`, case M501. The tests of `SoundCluster`.
