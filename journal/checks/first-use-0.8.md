# A first use of 0.8.0

A model that had never seen Layercast played a radio engineer, and read only the README and the guide of 4a7bba9e. **No person has made this trial.**
A model reads and types faster than a person, and guesses keys more readily, so the times below say little about a person's.

It made up a race track on 8 MHz of 5G Broadcast: 18,000 phones in a grandstand, 500 on shuttle buses, two antennas, and three renditions.
Its walk test had 600 rows, with semicolons, decimal commas, empty cells and three areas. All traffic stayed on loopback in a network namespace.

## What it reached

| Job | Done after | Result |
|---|---|---|
| Quote the cell | 2 minutes | 5.27 MHz, or 65.8% of the air time, once it had named the area and the delay profile |
| Rehearse it | 7 minutes, of which over 3 were a wait for free cores | All 18,500 phones on 6 cores, `kept` |
| Fail a machine | 10 minutes | A host that returns: `kept`, with 20% absent. One that does not: `incomplete`. |
| Send two renditions, and receive them | 10 minutes, at the third try | 18 of 18 segments, which FFmpeg decoded with no warning. The guide's own command played in mpv. |
| Measure a seat, and plan from it | 12 minutes | **A wrong quote**, 5.6 times too low: [Z2900](../bugs/Z2900-one-trace-taken-for-every-mcs.md) |

The kernel had no netem, so neither the broadcast nor the probe met any loss. The browser's page of `receive` was not tried.

It left the two pages three times. After a refused key it searched `scenario.md` for a speed, and found none. The guide sent it to `live.md` for several renditions,
and to `traces.md` for the probe. It also read the `--help` of six commands.

## What stopped, slowed or misled it

| Minute | What happened | Now |
|---|---|---|
| 0 | It wrote `speed_kmh`. No page said how a speed becomes `doppler_hz`. | The guide has the formula, in a table with antennas, renditions and areas. |
| 1 | Below "too small" came a whole plan with a risk "below 1e-09", and nothing said what plan that was. | A line says that it is what `--best-effort` would send. |
| 1 | It guessed `where` for one area of the walk, and learnt its form from the refusal. | In the guide |
| 1 | "The encoder's cap: 960 slots in a segment, at 7.196 / 0 / 0 for each source packet" meant nothing to it. | Reworded |
| 1 | `import` refused x264's default key frames. The command that it printed worked. | The guide says so beforehand. |
| 7 | It wanted a host dead for good, and got "for_s: is missing". | The message says what `for_s` is, and the reference that it may outlast the run. |
| 8 | With that host dead, "Hosts that have reported: 1 of 2" repeated for 90 s. | The line names `--wait`. |
| 9 | The guide had not named `incomplete`, absent phones or outcomes, nor how to try stand-ins on one machine. | It does. The same fault with `--stand-ins always` cost nothing. |
| 9 | The verdict suggested `--write-off`, and did not say that it cannot be undone. | It says so. |
| 9 | No page had a command for several renditions, so it had to think of named pipes. | `live.md` has one. |
| 9 | `send` refused the quoted plan, which had several MCS. The message gave the cure. | The guide points to the best single one. |
| 10 | While `send` planned, the encoder ran ahead. The warning blamed a stall, or a missing `-re`. | It names this cause too. |
| 10 | After `send` had ended, `receive` blamed `--interface` and the TTL, though it had played 18 segments. It never ended. | It says that the sender has ended or the signal is lost, and the guide gives `--timeout`. |
| 10 | The page showed a killed host's harm two segments before the kill. | `results.md` says why. |
| 11 | A probe that heard nothing ended with status 1 and no word. Its file then matched the glob, and no budget was enough. | It says that the file counts as a seat with no signal. |
| 11 | With a trace, `antennas` was refused, though the guide had said to take out only `sinr_db` and `fading`. | In the guide |
| 12 | Pasted whole, the guide's `receive` ran before the session file was there. | The guide waits for it. |

Left as they were:

- In a log, "planning: 1 of 2" can be followed by "0 of 2", since a carrier is planned several times.
- The same 975 slots read as 7.98, 7.99 or 8 MHz, because the last few subframes may hold no whole packet.
- A receiver that joins within a segment counts what it missed as lost.

## What worked

The walk test was read at the first try, with a note for the empty cells. Nearly every refusal named its key and what would do instead.
The page's first screen said who fell short, why, and what to do.
