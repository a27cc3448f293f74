# S480: Hosts in containers on the same cores take no turns

Status: fixed
Found by: the check of the promises, by a model that had written none of the code.

## How it showed

Twelve hosts of two receivers shared four cores, each in a network namespace of its own. `run` accepted 25,800 phones. With the cores 37% busy,
21,783 outcomes were missed, and two groups fell under 99%. With turns, the same seed and faults missed nothing.

## Cause

The dealer and the hosts each had a way to tell who shares a machine. The hosts' way saw only as far as their network namespace.

## Fix

The dealer stores its count in the run's settings, and the hosts' way is deleted. The lab's hosts have namespaces too, so its schedules
with a late spread now exercise waves.

## Test

`Dealer.TellsEachHostHowManyShareItsCores`, and `test_hosts_of_a_pool_take_turns_if_they_share_a_core`, which has no other way left to pass.
