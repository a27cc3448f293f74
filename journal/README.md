# Journal

Each page gives a problem, the options with their measurements, and the choice. Its figures and rules are those of the code at the time;
today's are in [the manual](../docs/figures.md) and beside the code.

| Folder | Holds |
|---|---|
| [`decisions/`](#the-decisions-that-matter-most) | One page for each design decision |
| [`studies/`](#studies) | What we found out before 0.8.0, and what we chose not to build |
| [`measurements/`](#measurements) | Speed, cost and trials at scale |
| [`checks/`](#checks) | The promises and the releases, checked from outside |
| [`bugs/`](bugs) | One file for each bug: who found it, its cause, the fix and what that cost. See also the [known issues](../docs/known-issues.md), the [open bugs with no case](open-bugs.md) and the [fixes by release](fixes-by-release.md). |
| [`patches/`](#patches) | The designs that lost |

Hashes name commits of this history. The exception is the work between 5ec6ec6a and 615f3165, whose steps were joined into the latter, so the pages on 0.5 name some that are gone.

## The decisions that matter most

They follow a packet from its plan to the verdict.

| Page | Decides |
|---|---|
| [Prices](decisions/planner-prices.md) | Planning a whole match with one cost, one profile and one certificate |
| [One estimator](decisions/one-estimator.md) | One certificate for runs of any sizes, and what stayed apart |
| [The worst phone](decisions/worst-phone.md) | Which phases and offsets a bound holds for, and what its 99.9% covers |
| [SINR](decisions/sinr.md) | How a seat's SINR, fading and drift become losses in each mode |
| [True fading](decisions/true-fading.md) | The tape that phones and planner share, and how close it is to a reference |
| [Planning time](decisions/planning-time.md) | Drawing fewer paths of fading, and what is still slow |
| [Carrier](decisions/carrier.md) | Where the thresholds of LTE come from, how bearers are fixed, and what unicast pays for |
| [Tables](decisions/tables.md) | Reading only what the user named, and the recipes for recording a trace |
| [The shuffled code](decisions/shuffled-code.md) | Sparse rows whose odds depend only on a count: the prototype, the proof and its traps |
| [Dealt rows](decisions/dealt-rows.md) | Lighter XOR rows from shuffled decks: the proof, the rule, and where a grid missed |
| [Grades](decisions/grades.md) | How the tables choose each layer's weight, and why layers were dense or sturdy |
| [The shuffled code's decoder](decisions/shuffled-decoder.md) | A complete solver, what tuning gained and did not, and the roofline |
| [A phone's cycles](decisions/phone-cycles.md) | The roofline on EPYCs, what each step gains, and why the hash stays |
| [The checksum](decisions/checksum.md) | A hash with a proved bound: its proof, its roofline and its rivals |
| [Stalled cores](decisions/stalled-cores.md) | Playing a cohort again, the evidence for it, and the head start |
| [Stand-ins](decisions/stand-ins.md) | Who decides which host plays a lost or slow host's phones, and what real runs showed |
| [The lead](decisions/lead.md) | Sending the feed ahead of the air, towers' reports, and why datagrams stay |
| [Datagrams](decisions/datagrams.md) | Whether the stream travels by TCP, SRT or our own datagrams |
| [Ledgers](decisions/store-ledgers.md) | Recovering the store from our own records, and not from etcd's files |
| [Collectors](decisions/collectors.md) | One protocol for all links that carry reports |
| [Run time](decisions/run-time.md) | How nodes agree on the time without a wall clock |
| [Confirmed deadlines](decisions/confirmed-deadlines.md) | Why a layer counts only once somebody has confirmed the host's clock |
| [Replay](decisions/replay.md) | Why `kept` needs the absent outcomes decoded afterwards, and what that costs |
| [Checker](decisions/checker.md) | How the promises are checked from outside, and what that found |

## Other decisions

| Page | Decides |
|---|---|
| [A large crowd's verdict](decisions/tally-on-threads.md) | Counting outcomes on many threads, and what a verdict still costs |
| [Codes](decisions/codes.md) | Which code makes decoding cheap |
| [Groups](decisions/code-groups.md) | Cheap rows at the smallest budget: groups or graded XOR, and how the planner picks them |
| [XOR rows](decisions/xor-rows.md) | Decoding by short programs over strips, with every row a checkpoint |
| [The order of XOR rows](decisions/xor-order.md) | Mixing sources with rows, rounds that take turns, and how the planner judges them |
| [Waves after a cut](decisions/late-waves.md) | What holds a cohort up, four cures that fell short, and yielding between cohorts |
| [Lanes](decisions/lanes.md) | How late waves keep apart, with no memory that they could all write |
| [Decoder](decisions/decoder.md) | Peeling, inactivation or elimination, and the model of their cost |
| [Channel](decisions/channel.md) | How a phone's losses are drawn |
| [Doppler echoes](decisions/doppler-echoes.md) | How a plan allows for packets in step with the Doppler period |
| [A channel that runs on](decisions/channel-over-time.md) | Finding any moment of a phone's fades without its past |
| [Air periods](decisions/air-periods.md) | Periods that a segment does not hold whole |
| [Modes under fading](decisions/modes-under-fading.md) | Why a mode's mean loss is not enough |
| [Leaning drift](decisions/leaning-drift.md) | How a sample finds rare failures under drift, and when it stops |
| [Fit](decisions/fit.md) | What a channel model should match in a trace |
| [Real video](decisions/real-video.md) | Which layers can be imported, how video is cut, and how renditions are planned |
| [Streams](decisions/streams.md) | Several cameras in one budget, phones that move, and events that the planner is told of |
| [Scenario files](decisions/scenario-files.md) | How scenarios, traces and sizes are read |
| [One check of readiness](decisions/one-readiness.md) | What `status`, the metric and a new run's trial go by |
| [Fault records](decisions/fault-records.md) | How a verdict knows that a fault struck, and lasted |
| [A slow leader](decisions/slow-leader.md) | Taking etcd's lead from a member that stalls |
| [Columns of times](decisions/clocks-in-tables.md) | Telling an outage from a way of writing the time |
| [Replay by time](decisions/replay-by-time.md) | One rule for missing rows, in place of a guess for each kind of clock |
| [Planning by the law](decisions/planning-by-the-law.md) | The shuffled code at the smallest budget, its sturdy grade, and phones that share a draw |
| [One share](decisions/one-share.md) | One evaluator for risks, headrooms and seats where sizes vary |
| [One search](decisions/one-search.md) | One search for every budget, offer and rival, and why the planner did not shrink |
| [Threads](decisions/thread-pool.md) | One pool for loops that nest under locks |
| [Planner](decisions/planner-rewrite.md) | One evaluator, one certifier and one search, for spreads and modes too |
| [Planner: odds](decisions/planner-odds.md) | How likely a plan is to fail under long fades |
| [Planner: search](decisions/planner-search.md) | How packets, slot order, risk and codes are chosen |
| [Planner: crowd size](decisions/planner-crowd-size.md) | Why the cost of decoding jumped with the number of phones |
| [Simulation](decisions/simulation.md) | How threads share a simulation |
| [Links](decisions/links.md) | Asio and OpenSSL, or gRPC |
| [Dialling](decisions/dialling.md) | Ways that are cut, lossy or slow |
| [Feed](decisions/feed.md) | One tree of relays, or stripes |
| [Store](decisions/store.md) | How etcd recovers without trusting a disk |
| [Plans without etcd](decisions/plans-without-etcd.md) | Why digests of the plans do not let two ledgers commit alone |
| [Damaged ledgers](decisions/ledger-damage.md) | Damage or a newer format, and ledgers that disagree |
| [Falling behind](decisions/falling-behind.md) | Which segment a late tower takes next |
| [Taking the air](decisions/taking-the-air.md) | How a new run finds out that it can start, before it ends the one on air |
| [Lifted faults](decisions/lifted-faults.md) | How a verdict learns, without its operator, that another command cut a fault short |
| [Dealing](decisions/dealing.md) | Starting with the hosts that are there, and how many phones each gets |
| [The registry](decisions/registry.md) | How nodes find one that has moved, and how a member moves with its old keys |
| [Stopping](decisions/stopping.md) | Ending a run with a blank one, and what `status` calls ready |
| [Fetching runs](decisions/fetching-runs.md) | When the cluster may delete a run |
| [Receivers](decisions/receivers.md) | Shared memory, priority and the cost of a process |
| [Early decoding](decisions/early-decoding.md) | When receivers looked at a block that was still on air, before cohorts |
| [The margin](decisions/margin.md) | How much of the deadline a spread may take |
| [Admission](decisions/admission.md) | How a cluster's machines are told apart and judged |
| [The dearest segment](decisions/dearest-segments.md) | Which segment sizing times |
| [Absence](decisions/absence.md) | What evidence excuses a phone |
| [Excuses](decisions/excuses.md) | What a pause, a cut or a crash may excuse, and a full disk |
| [A block's clock](decisions/block-clock.md) | One clock for a block's slots and its deadline |
| [Batches](decisions/batches.md) | How an outcome fits in under four bytes |
| [Verdict](decisions/verdict.md) | How reports become a verdict |
| [Intervals](decisions/intervals.md) | An interval that holds under long and shared fades |
| [Fault costs](decisions/fault-costs.md) | Charging harm to a fault by its kind |
| [Stored runs](decisions/stored-runs.md) | Checksums, read-only copies, and room for new causes |
| [Pages](decisions/pages.md) | What the report page is made of |
| [Advice](decisions/advice.md) | How the report's advice is planned |
| [Library](decisions/library.md) | Why each datagram is signed, and how memory is bounded |
| [Zones](decisions/zones.md) | Why a collector that is cut off too is no witness |
| [Lost hosts](decisions/lost-hosts.md) | How others prove that a host is gone |
| [Records of deletion](decisions/records-of-deletion.md) | How the store tells a deleted record from one that it never had |
| [Whole runs](decisions/whole-runs.md) | When the collectors may erase a run |
| [Salvage](decisions/salvage.md) | Saving what a damaged store still has |
| [A cap for the encoder](decisions/cap.md) | `video.capped` and `ladder`, and why the covers stay |
| [Proofs](decisions/planner-proofs.md) | Every offset and phase, where a few samples stood for all |
| [Page server](decisions/page-server.md) | Bounding what a stranger can ask |
| [Refused work](decisions/refused-work.md) | What was left out after 0.4.0 |
| [Steady tests](decisions/steady-tests.md) | Tests that count work or wait for events, where they measured time |
| [One scheduler](decisions/test-scheduler.md) | Giving every test cores of its own |
| [Stalls of the machine](decisions/machine-stalls.md) | Telling a stall of the whole machine from load, and what it excuses in a test |
| [A clock for tests](decisions/test-clock.md) | Whole nodes on a clock that leaves out the machine's stalls |
| [Quick planted bugs](decisions/quick-planted-bugs.md) | A unit test that each planted bug must fail |
| [The manual](decisions/manual.md) | What it leaves out, and how tests read it |
| [Build](decisions/build.md) | How the build and the CI fit two cores |
| [Kernels](decisions/kernels.md) | How packets are multiplied and hashed on each instruction set |
| [Absence, and doubt](decisions/doubt.md) | One set of rules for absence, and when the verdict cannot tell |
| [Sizing](decisions/run-sizing.md) | How many phones a machine can carry |
| [Code types](decisions/code-types.md) | Each code as a type, and headers with a version of their own |
| [Kinds of loss](decisions/channel-interface.md) | The planner's channels behind one interface |
| [Bearers for the budget](decisions/bearers-for-the-budget.md) | How fixed bearers are chosen for the user's budget |
| [Rows that are no readings](decisions/rows-that-are-no-readings.md) | Judging a column by how it behaves |
| [Precedence](decisions/precedence.md) | Which outcome counts if a phone is reported twice |
| [Witnessed starts](decisions/witnessed-starts.md) | How the towers date a host's start that is stuck or fails |
| [Handshakes](decisions/handshakes.md) | Why hosts seek no spares while the towers are down, and what TLS resumption would gain |
| [A header of 16 bytes](decisions/lean-header.md) | The header, the trailer and the label |
| [Signed layers](decisions/layer-signatures.md) | The switch that signs only each layer, and why not TESLA |
| [An early start](decisions/early-start.md) | Sending a segment while it is being filmed, and [NORM beside it](measurements/norm.md) |
| [Live video](decisions/live.md) | How it is cut, fitted, paced and played |
| [Probes](decisions/probe.md) | Measuring a venue, and reading records and captures |
| [The demuxer](decisions/live-demuxer.md) | Why `send` reads the video's syntax itself, and what libavformat would cost |
| [Claims that lapse](decisions/claims-lapse.md) | How a host's claim is taken back, and how it wins its seats again |
| [Guest receivers](decisions/guest-receivers.md) | How a host plays other hosts' phones without costing its own |
| [Counting guests](decisions/counting-guests.md) | What a verdict means once others have played a host's phones |
| [Cohorts](decisions/cohorts.md) | Spreading the phones' work over the segment |
| [Each segment](decisions/each-segment.md) | A certificate for each segment, and `shed_peaks` |
| [The open profile](decisions/open-profile.md) | The promise under every delay profile, and which one the phones meet |
| [Packets of full size](decisions/packets-of-full-size.md) | A packet's span of subframes, and how it is chosen |
| [Today's carriers](decisions/todays-carriers.md) | 5G Broadcast, NR MBS and Wi-Fi as tables |
| [A host's speed](decisions/speed-probe.md) | How a host knows how many phones it has time for |
| [Trusting a reading](decisions/trusting-a-reading.md) | What rented hosts really had time for, and why the yardstick is real phones |
| [Full machines](decisions/full-machines.md) | How full one machine runs, and sizing by the dearest stretch |
| [Spare room](decisions/spare-room.md) | How full machines run with stand-ins |
| [Previews](decisions/previews.md) | Keeping what a vanished host had already decoded |
| [Adding hosts](decisions/adding-hosts.md) | Why nodes accept any certified host |

## Studies

| Page | About |
|---|---|
| [Air time](studies/air-time.md) | Why no code spans segments or layers, and why peaks do not borrow |
| [Other tools](studies/peers.md) | FFmpeg, GStreamer, udpcast, NORM and SRT on one-way links |
| [Antennas](studies/radio.md) | What they and delay profiles are worth |
| [Can a phone cost half?](studies/phone-cost.md) | Prototypes, and what gained nothing |
| [The cluster of 0.7.0](studies/cluster.md) | Random faults, growth, and which bugs a redesign could end |
| [Eight jobs](studies/users-jobs.md) | What an engineer could not do, and still cannot |
| [A review of the design](studies/review.md) | Five steps, and virtual time |

## Measurements

| Page | About |
|---|---|
| [Margins in CI](measurements/margins-in-ci.md) | How near the tests in real time come to their limits |
| [The cost of the fixes](measurements/cost-of-the-fixes.md) | A phone's time against e09af1e2 |
| [Where the time goes](measurements/where-time-goes.md) | Five million phones on 240 cores, beside the hardware's limit |
| [Baseline](measurements/baseline.md) | The version that later ones are measured against |
| [Costs since 0.6.0](measurements/costs-0.7.md) | What the fixes cost in time, slots and crowds |
| [Operating 0.5.0](measurements/operating.md) | What an operator met, with figures for many hosts and a long run |
| [A match on cheap machines](measurements/cheap-machines.md) | One trial in three sizes, and a recount that needs no rule of absence |
| [A whole match with stand-ins](measurements/whole-match-0.8.md) | 90 minutes with a cut zone and a tenth of the hosts lost, and no missed deadline |
| [The trials of 0.8.0](measurements/trials-0.8.md) | 40,000 processes on 1,000 machines, and five million phones that lose a third of theirs |
| [Five million phones, again](measurements/trials-0.8-again.md) | Two more runs, of which the second met the pass mark |
| [The long trials of 0.6.0](measurements/trials-0.6.md) | A whole match, and two questions for separate machines |
| [Many hosts on one machine](measurements/many-hosts-0.7.md) | The faults of the trial on 1,000 machines, on 144 hosts |
| [Scale](measurements/scale.md) | What broke on the way to 1,000 machines, a whole match and a million phones |
| [A million phones](measurements/million.md) | What a phone must cost without GFNI, and how near it has come |
| [Where CI's time goes](measurements/ci-time.md) | What shortened CI, and what did not |
| [Margins of the fault tests](measurements/test-margins.md) | How near each planted bug comes to going uncaught |
| [Tests on a slower machine](measurements/tests-on-a-slower-machine.md) | The tests' margins |
| [The margins of 0.8.0](measurements/margins-of-0.8.md) | Which tests are nearest to failing by chance |
| [Speed of 0.4](measurements/speed-0.4.md) | Every run against 0.3.0 |
| [Costs of 0.5](measurements/costs-0.5.md) | What the fixes cost in time and slots, against 0.4.0 |
| [Speed of 0.8.0](measurements/speed-0.8.md) | Budgets, times and crowds against 0.7.0 and the first version, and the hardware's limit |
| [Speed of 0.6](measurements/speed-0.6.md) | Planning, budgets and phones, against 0.5.0 and the first version |
| [Speed](measurements/performance-0.2.0.md) and [scale](measurements/scale-0.2.0.md) as of 0.2.0 | The logs of that release |

## Checks

| Page | About |
|---|---|
| [Outside tests of 673c98f4](checks/testers-of-673c98f4.md) | Seven testers' finds and leads, before and after the first fixes |
| [Loosened tests](checks/loosened-tests.md) | Which changed tests of 0.8.0 got weaker, and which are restored |
| [Checked tests](checks/checked-tests.md) | Whether changes to tests lost strength, and what was restored |
| [The check of 0.4](checks/cluster-check-0.4.md) | The fault schedules and a whole match, checked from outside on one machine |
| [The last check of 0.5](checks/final-check-0.5.md) | [the promises](checks/final-check/promises.md), checked from outside for the [cluster](checks/final-check/cluster.md), the [planner and files](checks/final-check/planner-and-files.md) and [operations](checks/final-check/operations.md), and the [original scripts](checks/final-check/original-scripts.md) of earlier bugs |
| [The promises of 0.6](checks/promise-check-0.6.md) | The manual's promises, checked from outside under load |
| [The promises of 0.7](checks/promise-check-0.7.md) | 173 promises, checked from outside under faults |
| [The promises of 0.8](checks/promise-check-0.8.md) | 28 promises, checked from outside with 486,000 phones under faults, and what was left out |
| [The last checks of 0.7.0](checks/release-0.7.md) | A whole match, the bugs' first scripts, the package and earlier releases |
| [Installing 0.8.0](checks/release-0.8.md) | The package, an install from git, and the runs, clusters and commands of 0.7.0 |
| [A first use of 0.8.0](checks/first-use-0.8.md) | What stopped a model that had read only the README and the guide |
| [Files, plans and outputs](checks/files-plans-and-outputs.md) | Users' traces, seats, sizes and videos, plans on carriers, and the pages |
| [Live video](checks/live.md) | `send`, `receive`, `probe` and the library, with encoders as people run them |
| [True fading and the carriers](checks/fading-and-carriers.md) | Their plans against `simulate` |
| [The early start](checks/early-start.md) | `video.chunk_ms` with the other keys and in `send`, and the checker's rules for it |
| [The early start, again](checks/early-start-again.md) | The same with faults, the library and encoders that stall |
| [Stand-ins and the verdict](checks/stand-ins-and-verdict.md) | Stand-ins, replays and retries, tried together from outside |
| [Dealt rows and the faster phone](checks/dealt-rows-and-phones.md) | The proof, its rule, each phone's own work, and some changed tests |
| [Installing 0.6.0](checks/release-0.6.md) | The package, an install from git, the runs of every release, and a first use of the manual |

## Patches

A `.patch` file holds a rival that lost, or the program that measured it. Its first lines name the
commit that it applies to:

```sh
git worktree add ../rival 1978476
git -C ../rival apply "$PWD/journal/patches/codes-rivals.patch"
```

These are failed attempts at bugs:

| Patch | Tried | For |
|---|---|---|
| [Any asker](patches/confirmed-deadlines-any-asker.patch) | A tower gives a reading that only members beside it second to any asker elsewhere | [O60](bugs/O60-two-machine-back-end.md) |
| [A larger sample](patches/hopeless-by-the-larger-sample.patch) | A layer is called hopeless by a table with more paths | [Q513](bugs/Q513-hopeless-by-a-small-sample.md) |
| [A back-off](patches/repeats-back-off.patch) | Phones that are played again wait longer each time | [Q604](bugs/Q604-retries-feed-the-overload.md) |
| [libavformat](patches/live-libavformat.patch) | FFmpeg's demuxer and parsers | [The demuxer](decisions/live-demuxer.md) |
| [Levelling](patches/stand-ins-levelling.patch) | A collector moves guests from full stand-ins to idler ones | [Z1500](bugs/Z1500-stand-ins-offer-less-than-sizing-counts.md) |
| [Other yardsticks](patches/other-yardsticks.patch), [logged readings](patches/log-readings.patch) | Other fixed work as a measure of a core's speed | [Z1603](bugs/Z1603-a-host-that-reads-too-fast-keeps-its-phones.md) |
| [Quick looks after a wait](patches/quick-looks-after-a-wait.patch), [three cores](patches/v470-on-three-cores.patch) | A host looks often once it gets its run, or the case gets more CPU | [V470's margin](measurements/margins-of-0.8.md) |
| [Rival dials](patches/links-rival-dials.patch) | A silent link stands while quick dials are made beside it | [J213](bugs/J213-sudden-long-delay-loses-the-feed.md), [J321](bugs/J321-slow-way-never-redialled.md) |
| [First handshakes](patches/absence-first-handshakes.patch) | A first silence is no cut while a peer's kernel holds a connection | [V301](bugs/V301-slow-handshakes-pass-for-a-cut.md) |
| [A witness](patches/memory-kill-witness.patch) | Evidence of a kill for lack of memory that outlasts a reboot | [J212](bugs/J212-memory-kill-then-reboot.md) |
| [Late packets](patches/tables-late-packets.patch) | A negative loss is taken off any earlier row that has few | [J347](bugs/J347-late-packets-counted-as-lost.md) |
| [Late polls](patches/tables-late-polls.patch) | A row makes up for a silence at the rate of its quiet neighbours | [J258](bugs/J258-late-poll-at-a-varying-rate.md) |
| [Short turns](patches/tables-short-turns.patch) | A step back through two repeats is the turn that `sent` lacks | [J259](bugs/J259-outage-just-short-of-a-turn.md) |
