# What antennas and delay profiles are worth

This study led to [true fading](../decisions/true-fading.md) and [today's carriers](../decisions/todays-carriers.md), which have its design and sources. None of it comes from a real phone.

These are the stadium's smallest budgets in MHz, with the packets of 491e7f72, on exact Gaussian paths. Its worst covered seat has 9.6 dB after combining, or on each
antenna in the last column. Errors are about a slot, or a few percent at 0.5 Hz.

| Hz | Rice factor | The old chain | Flat, 1 antenna | 2 | 4 | TDL-B100, 1 antenna | 2 | 2, with their 3 dB |
|---|---|---|---|---|---|---|---|---|
| 0.5 | 0 | 7.69 | 5.54 | 2.39 | 1.59 | 2.19 | 1.46 | 0.95 |
| 2 | 0 | 2.53 | 2.39 | 1.48 | 0.97 | 1.60 | 1.35 | 0.64 |
| 10 | 0 | 1.23 | 1.20 | 0.90 | 0.71 | **1.44** | 1.05 | 0.56 |
| 100 | 0 | 1.23 | 1.03 | 0.83 | 0.67 | **1.41** | 0.94 | 0.55 |
| 0.5 | 10 | 1.84 | 1.38 | 0.87 | 0.66 | 1.14 | 0.74 | 0.45 |
| 2 | 10 | 1.12 | 0.79 | 0.62 | 0.52 | 0.74 | 0.56 | 0.40 |
| 10 | 10 | 0.68 | 0.63 | 0.54 | 0.49 | 0.60 | 0.51 | 0.35 |
| 100 | 10 | 0.77 | 0.64 | 0.54 | 0.48 | 0.61 | 0.51 | 0.35 |

- We had believed that one flat antenna is the cautious case. The bold cells refute that, and so a group now [keeps its promise under every profile](../decisions/open-profile.md).
- Whether the walk test logged one antenna or their sum can change the answer twofold, and so there is `sinr_of`.
- The prototype's tape cost 0.7 to 4.3 µs for a block, where the chain cost 8.2 µs at 2 Hz and 32 at 10 Hz. Planning took 5 to 22 times as long.
- A phone's fading repeated after 15 minutes at 100 Hz, and today's tape is half as long. Two tapes of different lengths should cure that, and were not built.
- From memory, TS 36.101 asks two antennas for 1% BLER at 4.1, 11.0 and 20.1 dB, at MCS 4, 12 and 20. Our thresholds gave 4.4, 11.2 and 18.6 dB under TDL-C300.
  At MCS 0 they were 2 dB more hopeful than OpenAirInterface's curve.
