# S360: A host that a silent relay with no phones feeds is `gone`

Status: fixed
Found by: reading, by a model that had not written the rule for [lost hosts](../decisions/lost-hosts.md).

## How it showed

A relay with no phones and its child are both cut from the collectors. The child plays on, and is proved gone.

## Cause

Such a relay makes no batches, and puts its children on the roll instead. The proof took that for granted.

## Fix

If it is fed and is on no roll itself, it is a silent relay like any other.

## Test

`SilentHost.MayBeFedByARelayWithNoPhonesThatNoCollectorHears`.
