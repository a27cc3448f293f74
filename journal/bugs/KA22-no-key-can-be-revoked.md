# KA22: No key can be revoked

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

A leaked key can take its host's name at any address. The manual's only cure emptied every data directory, which loses all runs that are not fetched.

## Cause

The manual was wrong. A data directory belongs to the cluster's `id`, and not to its keys.

## Fix

The manual now says to make new keys under the same `id`. The product is unchanged. A list of refused names was not built: it would be a new feature, and a node that
had missed the list would still admit the key.

## Cost

Every node needs the new files and a restart, between two runs.

## Test

`tests/cases`, case KA22. A host and an operator with the old keys reach no node, an earlier run is fetched whole, and the next goes on air.
