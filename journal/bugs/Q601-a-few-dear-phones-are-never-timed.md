# Q601: `run` never times a few dear phones, and a calm run is `broken`

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

200,000 phones heard 32 kbit/s, and 45 screens watched 20 Mbit/s. `run` accepted that, and 15% to 51% of all outcomes were `missed`. With the screens listed first, it asked for over 100 cores.

## Cause

Sizing timed every 50th phone. That met no screen, or gave one the weight of 50.

## Fix

Each group is also timed apart, with the phones that moves have brought it in that segment. The sample's time is then scaled by what it held against what the crowd holds.
Timing only the groups would have been simpler, but their cohorts are unmixed, and every share in sizing was fitted to the mixed sample. For an even crowd, the scale is 1.
It costs about 0.1 s for each segment that is timed, or two phones' time for each group if that is more.

A few phones that are dear by their seats *within* one group are still met only by chance.

## Test

`Sizing.WeighsAFewDearPhonesThatItsSampleMisses`.
