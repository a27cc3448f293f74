# Eight jobs of a stadium's engineer

A model took these from the trackers of 5G-MAG, srsRAN and wfb-ng and from papers on Wi-Fi multicast, and tried them with 0.7.0. Its receivers were namespaces behind a lossy relay.

| Job | With 0.7.0 | In 0.8.0 |
|---|---|---|
| Broadcast FFmpeg's stream to a player | It took 47 lines of C++ on the library, which then delivered 40 of 40 segments at 20% loss. Renditions were refused. | [`send` and `receive`](../decisions/live.md) |
| Record losses, and plan from them | No sender was given, and FFmpeg's bursts raised 242 slots to 388 with no warning. | [`probe`, and captures](../decisions/probe.md) |
| Quote MHz for 5G Broadcast or NR, with antennas | It could not. Traces made by hand gave 2.28, 1.58 and 0.92 MHz for 1, 2 and 4 antennas. One plan had [the wrong modes](../bugs/Y18-modes-for-the-smallest-budget.md). | [Carriers](../decisions/todays-carriers.md) and [antennas](radio.md) |
| Wi-Fi in a hall | It cost 62%, 35% or 29% of the air time, by the user's choice of a slot alone. | The carrier `wifi` |
| A study from Python | Twelve plans reached a plot in 30 s, through `--json`. | The same |
| Picture quality and delay | Neither was reported, and "Latency" [was taken for the delay](../bugs/Y25-latency-is-taken-for-the-delay.md). | The delay only |
| Add and remove a machine | Adding took new keys. A lost host's phones stayed absent beside an idle host. | [`add-hosts`](../decisions/adding-hosts.md) and [stand-ins](../decisions/stand-ins.md) |
| Compare with deployed codes | For 8 packets in 12 at 10% loss it predicted 99.56%, where an ideal code has 99.57%. No real rival was there. | [NORM](../measurements/norm.md), in `bench/` only |

The README gave 641 of its 1,082 words to known issues, and did not explain its 347% of overhead. Both changed.

## Asked for, and not built

- **PSNR or VMAF,** as an output or a target. The planner maximises bitrate. `watch` and FFmpeg gave 45.2 dB for a good seat and 42.9 for a poor one, of which `watch`'s own encoding cost 0.7.
- **Raptor, RaptorQ, Reed-Solomon and sliding windows** in `--compare`. `block-fec` stands for them with a dense code, and [codes across segments](air-time.md) gain little.
- **A Python module, and FLUTE** on the wire.
