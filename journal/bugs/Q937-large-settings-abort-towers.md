# Q937: Both towers abort in a loop if the settings pass 64 MiB

Status: fixed
Found by: an independent tester, a model.

## How it showed

Sixteen groups of 250,000 seats make 74 MB of settings. Each tower aborted when a host asked for them. With `--replace`, the old run had ended by then.

## Cause

There were two limits, and neither was stated. The trial and the collectors get the settings compressed, and unpack up to 256 MiB. The feed sends them plain, and a link took 64 MiB.

## Fix

A link takes 256 MiB too. `run` refuses settings of over 250 MB before it starts or asks any node.

Compressing them on the feed would have moved the limit by a factor that depends on the seats. Pieces would lift it, but every receiver's host parses the whole text, and we did not build that.

## Cost

A peer with the cluster's keys can make a node buffer four times as much. Over about 13 million listed seats, a scenario can only be simulated.

## Tests

`Links.CarryTheSettingsOfMillionsOfSeats` and `Sizing.RefusesOnlySettingsThatNoLinkWouldCarry`.
