# Q935: With large tables, accepted restarts take up to five segments

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

Two groups had 250,000 seats each. `run` accepted 48 hosts that all restarted at once on 8 cores. They took 4 or 5 segments to resume, and the run was `broken`.

## Cause

Sizing timed the reading of the settings, but only checked that one host could do it. Each of many restarts counted a fixed 160 ms.

## Fix

Each restart also counts that time twice, for the host and for its receivers' starter. Such a scenario is now refused, and is told to spread its restarts.

## Test

`Sizing.CountsTheReadingOfTheSettingsInEachRestart`.
