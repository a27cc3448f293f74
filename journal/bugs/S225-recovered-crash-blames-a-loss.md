# S225: A crash from which a host has recovered is blamed for its later loss

Status: fixed
Found by: an independent reader of the rule for lost hosts, who is a model.

## How it showed

A host crashed just before the air, and was back in time. Its machine vanished before its first batch. All its segments were `failed`, which makes a sound run `broken`.

## Cause

A death by the host's own fault explained any silence that began where that process had stopped, even if a successor had taken over there.

## Fix

It explains nothing once a process on the same disk answers for that segment.

## Test

`Losses.AreNoFailuresOnceTheHostHasRecoveredFromItsCrash`.
