# True fading and the carriers, tried by somebody else

A model that had written neither tried them on the built program.

## Plans against `simulate`

Each has 2,000 phones at one SINR, in its smallest budget, planned for 0.5%. The figures are failures in %.

| Scenario | The worst phone's bound | Simulated |
|---|---|---|
| Wi-Fi at 200 Hz, with `burst_packets` | 0.45 | 0.45 |
| A tenth of NR, TDL-C300, four antennas that are fully correlated | 0.47 | 0.32 |
| 5G Broadcast at 2.5 kHz and 500 Hz, before Z1300 | 0.49 | 0.37 |
| One LTE subframe in ten, packets of 7, and a drift every 0.1 s | 0.45 | 0.33 |
| Three subframes in ten, packets of 4, at 50 Hz | 0.44 | 0.40 |
| 10,000 Hz, before Z1300 | 0.45 | 0.34 |
| Segments of 100 ms on NR | 0.10 | 0.00 |
| A chain with `step_ms` and shared fades on top | 0.38 | 0.17 |
| Two layers in two modes, under TDL-B100 and drift | 0.49 | 0.47 |
| 3 MHz, `corrupt`, and `sinr_of = "antenna"` | 0.43 | 0.28 |
| No fading, 0.1 dB above the threshold | 0.23 | 0.26, within 0.22 to 0.31 |
| Sizes that vary by 0.5 | 0.05 | 0.03 |

Bitrates agreed within 0.3%. With `protect = "group"`, 0.66% was predicted and 0.67% simulated.

## Odd input

Of 56 wrong or extreme carriers and links, each was planned or refused with a message that names its key. Two things showed:

- [Z1300](../bugs/Z1300-doppler-between-subcarriers.md): Doppler cost nothing on narrow subcarriers.
- A `budget` below a packet's span leaves that span out. So `budget = 1` is offered 52 slots where 48 do. The offer holds.

## Generated cases

They ran on the steps of [planning time](../decisions/planning-time.md), before dealt rows came.

| Check | Wanted | Done | Found |
|---|---|---|---|
| `Audit/TrueFading`, against the independent reference | 100 links | 100 | At most 0.52% fail where 0.5% was certified. 95 budgets are within 5% of the least, or 10% below 1 Hz. |
| T700 with `CARRIERS=1`, from seed 1000 | 300 seeds | 198, of which 150 on the program before those steps | Nothing |
| T700 with `FADING=1`, seeds 1000 to 1021 and from 1030 | 300 seeds | 25 | One headroom that is cautious, as it should be |

A seed with fading takes over a minute of CPU, and we had three busy cores for an hour.

- The other five links have Rayleigh fading of 2 to 6 Hz under a delay profile. With 5% fewer slots they still fail only 0.30 to 0.49%, so the test
  fails for them. [True fading](../decisions/true-fading.md#against-a-reference) has the likely cause.
- In seed 1001, a group with no named profile missed 2.7% at its headroom for 5%. Its phones meet TDL-B100, and the headroom holds under all four:
  under flat fading it missed 4.95%. So the generator's check that a headroom is not too low does not suit an open profile. We left it as it is.

With `video.chunk_ms` under fading and drift, 0.47% was certified and 0.40% simulated.
