# T208: `run --cluster` accepts a run that no tower can encode in time

Status: fixed
Found by: an independent tester of release 0.6.0, who is a model.

## How it showed

With four phones and a dense code of 80 Mbit/s, 44 of 48 outcomes were `off_air`.

## Cause

Only hosts were timed, and only a local run had the rules for towers.

## Fix

Each tower times its planning and encoding, unless it has the operator's cores. [One admission](../decisions/admission.md) judges its machine.

## Cost

A tower elsewhere plans and encodes a few segments before the run is stored. One slow tower refuses the run, though the other could air it.

## Test

Case T208, and `Dealer.RefusesASlowTowerOnAMachineOfItsOwn`.
