# Open bugs of 0.6.0

Independent testers, who are models, found most of these on c1d3c1c7. Those marked ★ are the worst. Few have a file or a test here yet.
The fix of T601 also refuses the files of T610 and T951.

The patches `unfinished-*.patch` hold fixes that were begun and not checked. Each names its base commit.

## A. Nothing acknowledged is lost

- ★ T501: Going back to 0.5.0 for a few seconds drops every acknowledged report
- ★ KA1: A host that gets SIGTERM ends with a report undelivered
- ★ T502: A run that 0.5.0 stored as `broken` now reads `incomplete`
- S553: At the brief's scale, acknowledged reports cannot be copied
- S481: A crash just after one miss loses the whole segment
- T405: One damaged record changes a gone host's rows in other segments
- T402: A host that starts before the towers and collectors never accounts for its gap
- T407 = T513: A `kept` run with a host that said goodbye stays on the collectors for ever

## B. The verdict is true

- ★ T201: A restart or goodbye just after a deadline wipes out that segment's radio misses, and the run is `kept`
- ★ T110: One reboot turns a host's earlier, acknowledged outcomes into `down`
- ★ T205: Phones that nothing struck are `cut_off`, and a run with unconfirmed decodes is `kept`
- ★ T503: In a pool that is not full, a host resumes late, and the run is `kept`
- ★ T504: After nodes have moved, a host resumes late, and the run is `kept`
- ★ T202: A plain cut that heals in the last block counts as `feed`, and the run is `broken`
- S461: A host that is killed for memory with its supervisor is `gone`
- KA8: A zone's phones count as misses while its cut heals
- T104 = T207: With long segments, one pause makes the run `incomplete`
- T211: SIGTERM to a paused host puts its whole pause in doubt
- T204: On three machines, one collector's death puts a host that has left in doubt for the rest of the run
- T105: A host that said goodbye is `in_doubt` whenever no other host is up
- T206: A goodbye is ignored if the host once started twice within a segment
- T212: A plain cut that heals in a local run's first block is `in_doubt`
- KA14: A few lost hosts leave a run `incomplete`

## C. An accepted run keeps time

- ★ T101: With varying sizes, `--fit` takes up to five times too many phones
- ★ T102: Sizing ignores moves
- ★ T103: Sizing ignores an event's `mode_loss`
- ★ T209 = T108: On a cluster, receivers and hosts are not sized, so accepted calm runs are `broken`
- ★ T208: `run --cluster` accepts a run that no tower can encode in time
- T210: Hosts in containers with their own host names take no turns
- T203: Hosts that share an address but not their cores take turns, and miss
- T106: With large tables of seats, one restart makes the run `broken`
- T107: A host that wakes from a pause makes other hosts miss
- T109: With a long deadline, phones miss after their host's cut has been excused
- S321: A cut of 1.2 s costs outcomes

## D. Faults, commands and moved nodes

- ★ T302: After a failed `stop`, the run's faults are dropped in silence, and it is a green `kept`
- ★ T303: Faults that never struck are logged as struck and seen through
- ★ T512: A fault at a host that was left out counts as tried
- ★ T313: A run that cannot start ends the one on air, if a cut-off host knows an older run
- ★ T308: Towers that reach only one member pass `status` and the trial
- ★ T404: `run` ends the run on air although the collectors are known to be full
- ★ T301: After a member has moved, another's restart leaves a store that cannot spare the third
- T963: Nodes on one machine share one user under systemd (by reading; no script)
- T304: `stop` exits 0 but lifts nothing while a scenario's faults hold both towers
- T315 = T307: Hosts wait 12 s at a hung tower's old address, though its replacement is on air
- T310 = T408: A stopped run has rows for segments that never aired
- T305: `stop` fails while a scenario's faults hold two members
- T507: After the last block, `stop` lifts no fault and does not end `run`
- T309: After a drill's end, `stop` leaves its faults, and `status` says that no run could start
- T511: `status` exits 4 though a run would start
- T510: `status` and `layercast_ready` call a host ready whose disk takes no new file
- T312: An operator with an older `cluster.toml` loses moved nodes once the cluster restarts
- T311: Two runs that start together spoil each other's trial
- T306: The loss of one member just after a rebuild shuts the operator out
- T509: The towers' counters miss the air time that is lost while both are down
- T406: A fetch of a run that was stopped late waits 30 s, and not 5

## E. A plan keeps what it claims

- ★ T701: A certified plan is too small when planned events add ranges of loss
- ★ T703: With varying sizes and a strict promise, `risk` is far too low
- ★ T712: `risk` misses a move that lies within a planned event
- ★ T716: With traces in planned events, the worst start falls below its bound and the promise
- ★ T709 = T804: A headroom ignores moves
- ★ T715: A headroom misses the peaks of the group's own layer
- ★ T805: Where sizes vary, the SINR headroom rests on 16 seats
- ★ T704: With varying sizes and a strict promise, a headroom breaks the promise
- ★ T702 = T806: Fixed bearers suit one planned event, and ruin another
- ★ T807: A stream that is idle in the neediest segment gets the slowest bearer
- KA4: Certified plans fail more often under true fading
- T921: `ladder` stops at the limit on packets, and calls that what the budget carries
- T705: The advice is "no change" when a brief event meets a move
- T711: The advice takes longer fades to cover shorter ones
- T710: With `protect = "group"`, the advice does not mend a brief event
- T811: The advice finds no budget, though planning the event mends the run
- T901: Where sizes vary, the advice promises more bitrate than the video has
- T708: With over 16 groups, spare slots raise a small group's risk
- T808: With a range of losses on top of the SINR, `--seats` and `seat_share` are wrong
- T706: A planned event's bitrate counts the phones in the wrong groups
- T717: With a planned event, `min_budget_at_promise` is refused
- T707: `best_single_mode` names the worse mode under a planned event
- T809: Block FEC's overhead is wrong with several streams
- T814: Unicast's cost misses rare bad seats
- T714: A mean over a range of losses is marked `exact`, and is too high
- T810: A planned event of 3 s costs bitrate all through the run
- T713: `capped` cuts a video that fits
- T718: Rare long fades make `plan` take minutes

## F. Files, video, the library and pages

- M119: Counts hide how long an outage lasted
- T945: A SINR that is said not to be in dB is read as dB
- T946: A `sent` that is too small cuts the walk short
- T948: In a lone column of seats, the first row is misjudged both ways
- T812: A log's summary still becomes a seat
- T947: The offered keys turn a FLUTE capture into 30 packets with no loss
- T953: Two rows for each second are read as two seconds
- T949: Flags under a heading that says the opposite are read upside down
- T602: `import` ignores edit lists, so renditions are out of step and trimmed frames go on air
- T611: If a file's video begins after its sound, `import` puts its renditions out of step
- T961: `import` takes a damaged WebM, and drops frames in silence
- T950: `import` takes the first of several video tracks, and says nothing
- T951: `import` takes an encrypted MP4, and no piece plays
- T610: AV1 with a packet for each spatial layer is imported, and plays as garble
- T606: An imported AV1 stream loses its rotation, its pixels' shape and its frames' times
- T603: With streams and a `[player]`, `played_kbps` is wrong for every stream but the first
- T923: An interrupted `import` leaves a draft that passes for its scenario
- T608: `--dump` leaves another run's `playN.obu`
- T607: `watch` writes nothing if any segment had no plan
- T962: `watch --out seat.m3u8` or `seat.mpd` exits 0, and deletes the video
- T813: Tables of seats that the manual allows are refused
- T612: An upright MP4 beside a VP8 rendition is refused, with no cause and no mend
- T924: `import` and `watch` blame the input when the machine fails FFmpeg
- T613: Under `--freeze`, columns of `sweep` do not mean what the same fields of `plan` do
- T614: Listed JSON fields are missing where the manual says null
- T981: A host that is frozen from outside gets the wrong time and length
- T982: The page of an interrupted run blames the hosts
- T983: The column of phones leaves out visitors
- T984: Figures do not say what they belong to
