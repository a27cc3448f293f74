# S361: Segments that were played between a goodbye and a start are `gone`

Status: fixed
Found by: reading, by a model that had not written the rule for [lost hosts](../decisions/lost-hosts.md).

## How it showed

A host says goodbye. Its successor plays for a few seconds, reaches no collector, and is itself replaced on an empty disk. Its lost batches pass for absence.

## Cause

As in [S228](S228-process-between-goodbye-and-start.md), the goodbye and the start explain all links. Its parent recorded those segments as unsaved, but only the rule for gaps read that.

## Fix

Neither explains a segment that a parent knows to have been sealed.

## Test

`SilentHost.IsNotGoneFromWhatAParentSawItSealAfterItsGoodbye`.
