# T308: Towers that reach only one member pass `status` and the trial

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

Behind such a partition `status` exited 0. A new run ended the old one, and then failed.

## Cause

A tower called the store heard after a read from any member. A commit needs two ledgers.

## Fix

`LedgerWatch` asks each member's ledger service whether it serves. With fewer than two, the tower has a trouble. Asking from the run
watcher's thread was rejected: a question that waits would age the time at which the store was last heard, which is evidence.

## Cost

Three more links for each tower, with one small question a second.

## Test

Case T308.
