# From a carrier to MCS and MHz

An operator starts from a bandwidth, subframes and a list of MCS, and must hand over an MCS and an overhead for
each layer, and a cost in MHz. We took payloads and gave slots, and a plan could change a layer's mode in every
segment, which no bearer does.

The options below were weighed on paper. None of the rivals was built, and the last section lists what is unmeasured.

## Blocks and thresholds

The block sizes are the standard's, for 15, 25, 50, 75 and 100 resource blocks. They were read in ns-3's
transcription of TS 36.213 (`src/lte/model/lte-amc.cc`), and not in the 3GPP text.

No standard gives thresholds, and link simulators disagree. The SINR for 10% BLER in 10 MHz, in dB:

| MCS | ns-3, unicast | OpenAirInterface, unicast | Broadcast, estimated from the latter | Our formula |
|---|---|---|---|---|
| 4 | −3.4 | 0.6 | 1.9 | 2.5 |
| 9 | 1.5 | 3.8 | 6.3 | 7.4 |
| 14 | 6.4 | 7.9 | 10.9 | 11.3 |
| 20 | 12.2 | 12.1 | 16.3 | 15.9 |

A unicast table flatters the broadcast channel, which has only 102 data elements in a resource block. So the
threshold is Shannon's limit for the block's bits on those elements, plus 4.5 dB. The mean gap is 3.9 to 4.9 dB in
OpenAirInterface and 5G-LENA, and 1.5 to 2.8 dB in ns-3 and Sionna. We took the cautious pair, and `margin_db`
reaches the other. The formula knows no modulation, so MCS 9 and 10, with one block size, have one threshold.

MCS 26 puts 30,576 bits on 5,100 elements of 6 bits in 10 MHz. The formula would give that a threshold although
hardly any parity is left, so the list ends at 25.

A run stores the modes and the air that the standard gave, and not its name. A better formula then changes no stored run.

## Fixed bearers

| Option | For | Against |
|---|---|---|
| Search every assignment | It finds the least budget | Four modes and four layers make 256 searches |
| Each layer's leanest mode by the first tables | Nearly free | Of many promises those tables hold only a few, picked by a mean loss that leaves out the modes. A group that is deaf in the chosen mode may be missing |
| Let each set of tables choose | No second search | Tables are made anew for another budget and for unforeseen sizes, so a mode could change on air |
| **Search with free modes, take the neediest segment's, and search again in those** | Every promise has been heard, and the certificate is for the modes that are sent | Two searches. The choice ignores what spare slots could buy in bitrate |

The choice is settled into `coding.mode`, as the spread is into `spread_ms`. Towers and the hint need nothing new.

## Unicast

At a9fce7b unicast paid for the mean segment, while the plan pays for the largest. Now it pays for the largest too,
since all phones watch the same segment at once. With `shed_peaks` it drops as many as `plan_for` allows.
It is still flattered: feedback is free, and only the mean number of repeats is counted. It is also denied what a
real unicast link has: more data elements, several antennas, and a mode that follows the fading.

## Not yet measured

- The slots, bitrate and planning time that fixed bearers cost against free ones, and against the best assignment.
- How `mhz` moves with `margin_db` on a walk test.
