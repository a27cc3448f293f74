# C5: Towers that are `cut` still vouch for their slots

Status: fixed
Found by: an independent tester of the core under load, who is a model.

## How it showed

With both towers cut and both hosts dead, nothing was on air, and the verdict was `kept`.

## Cause

A cut closed the node's main network. A tower's two store clients have connections of their own, so it went on
committing and vouching.

## Fix

A store client takes its node's network, and fails every call while that is cut. It looks before each request and after
each answer, so one under way does not count either.

## Cost

None.

## Test

`tests/cases`, case C5. `StoreClientTest.IsCutWithItsNodesNetwork`.
