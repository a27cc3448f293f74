# V223: `status` and a run's trial judge a store with two different faults differently

Status: fixed
Found by: a test over mixes of faults, which a model wrote.

## How it showed

Both showed in the functions that judge the nodes' states.

| One member has a failing disk, and | `status` | The trial |
|---|---|---|
| a fault that the run would lift holds the second, for which the third waits | ready | refused |
| the second is dead | not ready | passed |

On the real programs with a hanging disk, the second was refused all the same, and the old run stayed on air. The first was not tried on them.

## Cause

The trial counted a member as lost whose waiting it had forgiven. It also left all counting of members to the store itself.

## Fix

A forgiven node counts as ready, and members are counted once one of them is hindered. That costs nothing.

## Test

`SoundCluster.StatusAgreesWithTheTrialUnderAnyMixOfFaults`, over 20,000 mixes.
Case V223 of `tests/cases` crosses faults, phases and commands on the real programs.
