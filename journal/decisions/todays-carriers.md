# 5G Broadcast, NR and Wi-Fi

The only standard carrier was LTE's broadcast of Release 9, for which nobody asks a quote today. A standard is now a table of modes, each with its
block, its bits on an element and its blocks a second. [The threshold formula](carrier.md#blocks-and-thresholds) stayed.

## Sources

We read the standards' numbers in public transcriptions, and not in their own text.

| What | Where |
|---|---|
| LTE's blocks for 30, 35 and 40 resource blocks | srsRAN's `tbs_tables.h` |
| Data elements of each spacing, and one subframe in 40 for cell acquisition | 5G-MAG's `rt-mbms-tx` and `rt-mbms-modem`. We could not confirm the blocks at 0.37 kHz, and left it out. |
| NR's code rates, small blocks and test vectors | The srsRAN Project |
| NR's resource blocks | Public copies of TS 38.101-1, table 5.3.2-1 |
| Wi-Fi's air times and error curves | ns-3 |
| Link headers, and Wi-Fi's 101.5 µs of waiting | From memory of the standards, and not checked |

| Thresholds in dB | Modes | A link simulator | Our formula |
|---|---|---|---|
| 5G Broadcast, from OpenAirInterface's unicast curves | MCS 4, 9, 14, 20 | 1.7, 5.2, 9.6, 14.3 | 1.6, 6.1, 9.8, 14.0 |
| NR, by 5G-LENA | MCS 4, 9, 14, 20, 27 | 2.0, 5.6, 9.3, 14.0, 20.6 | 1.6, 6.3, 9.9, 14.0, 20.4 |
| Wi-Fi, by ns-3 | 6, 12, 24, 54 Mbit/s | 0.9, 3.9, 9.6, 18.3 | 0.7, 4.5, 9.3, 17.9 |

The formula's gap came from the first two, so only Wi-Fi tests it. Tables of thresholds would look surer than the simulators' own spread of 2.5 dB.

## Choices

- **`share` is a share of time.** As resource blocks, a quarter of 20 MHz has blocks of about 120 bytes at MCS 4, with less of the band to bridge a
  notch. A packet's slots are taken to lie evenly in that time, which is the cautious way.
- **Cell acquisition is no window.** As `air`, it would have refused segments of 500 ms, for a pause of 1 ms.
- **Wi-Fi's rate is a [shape](packets-of-full-size.md#choosing).** Air time depends on the rate, which breaks the rule of equal slots. But an
  access point has one multicast rate, so each rate is a scenario of one mode. Slots of one length, with smaller frames at lower rates, would
  have paid the preamble and the waiting most where they cost most. The example needs 9.0, 4.8 and 3.6 MHz at 6, 12 and 24 Mbit/s, and gets the last.

## Details that the manual leaves out

- A resource block has 102 data elements in LTE broadcast, and 132 in NR ([now 108](../bugs/Q707-nr-pilots.md)), which sends one layer over the whole band. In 5G Broadcast it has 120, 108, 126 or 102
  at 1.25, 2.5, 7.5 or 15 kHz. LTE's broadcast subframes are adjacent in each frame.
- The LTE curves that the thresholds are compared with are OpenAirInterface's for unicast, moved to the broadcast's code rate. ns-3's Wi-Fi curves are two to three times as wide as ours.
- A Wi-Fi slot holds an IP packet of 1,500 bytes.
- `coding.sign = "layer"` saves bytes and no slots, because a transport block keeps room for a whole signature, which a layer of one packet needs.
