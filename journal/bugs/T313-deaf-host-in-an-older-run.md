# T313: A run that cannot start ends the one on air, if a cut-off host knows an older run

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

A host heard only the operator. The new run passed its trial, ended the old one and exited 4.

## Cause

The trial guessed from the run that a host was in whether it had a feed. It also forgave every deaf node while any node was struck.

## Fix

The trial takes the host's own word: see [one check of readiness](../decisions/one-readiness.md).

## Cost

A node that a partition and a fault deafen only together keeps a run out until the fault ends, or `stop` lifts it.

## Test

`SoundCluster.CouldStartTheNextRunOnlyIfEveryHostHasPassedAndIsFed`, `SoundCluster.ForgivesOnlyTheDeafnessThatFaultsExplain`.
