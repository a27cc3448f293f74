# S463: After two members are replaced, the towers wait 12 s at their old addresses

Status: fixed
Found by: a model that tried the real programs as an operator.

## How it showed

Before a cluster's first run, two members' machines vanished, and were replaced at new addresses. `status` called every node ready. The run then took 16 s to go on air, and not 4.

## Cause

A client's links to the ledgers run only during a commit. The kernel had connected them to the old machines, so the first commit began a handshake there, and waited out its limit.

## Fix

A commit first dials anew each member that has moved.

## Test

`LedgerQuorum.DoesNotWaitOutAHandshakeWithMembersThatHaveMoved`.
