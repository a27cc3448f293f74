# V274: Sizing ignores nodes of the back end that restart together with hosts

Status: fixed
Found by: an independent tester, a model.

## How it showed

On two cores with segments of 250 ms, four hosts restarted with five other nodes. They took 5 or 6 segments to resume.

## Cause

The fix of [V62](V62-hosts-own-start-is-not-sized.md) counted only hosts.

## Fix

Every node of the machine that starts at that time counts.

## Cost

The limit is a fixed figure, and so is rough. The tester found two runs just past it that 0.6.0 had kept, and one just within it that resumed late once in two tries on a busy machine.

## Test

Case V274.
