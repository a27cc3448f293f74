# Stalls of the machine

## The problem

At 5ec6ec6, on 32 idle cores, six unrelated schedules missed two or three segments in the same few seconds. The whole virtual machine had stood still.
Its kernel logged two such moments in two hours. The product reported the misses truly. The test was wrong: a real fault had struck every node, and the
lab's log lacked it.

## How to see one

| Option | Outcome |
|---|---|
| Run the trial again | Not tried. It would hide a race. |
| Believe the product's own `paused` | Not tried. That claim is under test. |
| The kernel's log, or steal time | Not tried. The first may need root, and the second is a sum with no start or end. |
| A thread that wakes late | Load trips it. At idle priority beside 60 busy loops on 3 cores, this rule finds 8.6 s of stalls. |
| The same, less its time in the run queue | It finds none there: 0.08 ms at most was left unexplained. But one core's stall says nothing about the others. |
| **That on a core outside, while a thread on each of the trial's cores is overdue too** | Chosen |

The threads on the trial's cores can only veto, so their queueing does not matter. With no core outside, any of them may give the proof, since load cannot
forge it. The busy loops ran that way. A wait for a page from disk counts as load, and a kernel without the counts proves nothing.

A host takes a gap of 50 ms for a pause when the deadline is short, and some schedules forbid any absence. So steps are 5 ms, and a stall is 40 ms or more.

**Our wrong guess** was that the few microseconds between two sleeps could go unwatched. On a busy core, that is where a thread is pre-empted. One stall of 3 s
in a trial went unseen, and then 6 of 960 short ones beside four busy loops. Now each step begins where the last ended, and that stretch counts as a wait
for the CPU. It saw all 960.

## What it excuses

Rows of `pause` for every node would be the simplest log. Reading the judge shows that they would excuse too much:

| Rule | What a pause of every node, however short, would allow |
|---|---|
| One plan | A stored plan may lapse and be replaced, since two members were struck |
| Recovery | A store outage of 15 s, in place of 4 |
| Durable reports | More outcomes unreported at a later wipe |
| A schedule's `must_see` | The stall's own misses would show that the faults had bitten |

So the timeline keeps stalls apart, and a rule sees one only if it asks. Only the outcomes' allowances treat it as those pauses.

A stall of 3 s rightly turns `kept` into `broken`. Dropping the expected verdict and `must_not_see` would leave the rest of the run unchecked. So the judge counts
again, with the simulated outcome in place of each that the stall can have changed.

## Trials

The lab imitates a stall by stopping all its processes, itself and the witness too, and logs nothing. The witness's lengths were within 15 ms of those asked for.
We put one stall into each of 22 schedules: one of 0.1 s, and the rest of 1.6 to 3 s. Each had 3 cores, and the machine's load was about 60 on 32.

| Schedules | Result |
|---|---|
| 19 | Passed. In seven, `kept` had become `broken`. |
| `udp_comes_and_goes` | The unseen stall, above |
| `corruption` | 77 phones were `failed` that are not in the simulation. They lacked slots, so they used other packets, which can be corrupt. The judge now allows that, only where a stall can have cost slots. |
| `rack_of_hosts_cut_off` | No rule was violated, but the stall lay within the cut, and nobody was `cut_off`. It fails, since it could not tell. |

The first two of those three passed once their causes were mended. Two planted bugs were caught within a stall's own segments: skipped verification,
and a late decode called on time.

`overload` ran four times and `starved_host` once, and no thread was ever 40 ms late. Two of the four had a core outside. In one, compilers shared the trial's
cores and the sound host missed too. The witness excused nothing, and that trial failed.

## What is left

- A trial that could not tell still fails, as that one of 22 did. The lab could put its faults off by a stall's length, but that changes a schedule's timing.
- A stall can hide a planted bug whose only sign is a miss.
- A stall of 40 ms excuses misses in about four segments, as so short a pause of the hosts does. If stalls spoil most outcomes, the trial fails.
- The cases of `tests/cases` read the product's verdict themselves, even those that use the lab. They only print a stall.
- No true stall came during these trials. Stop signals leave the kernel's network running, which a hypervisor does not.

## Random draws

nft's `numgen random` has no seed. A hash of each packet would have one, but would change the workload. So the rules log each packet that they pick.
In `very_lossy` that was 12,768 rows, and the kernel dropped none. A store member logs when it leads, which covers tests without a recorder too.
RapidCheck already printed its seed. Keys, boot ids and the multicast example's file are still drawn afresh, and are not recorded: they only have to differ.
Nor is the product's own jitter, such as the pause between a member's reads.

## The rules in detail, as of 0.6.0

### Stalls of the machine

A virtual machine can stand still for seconds. The lab's **witness** measures that, and logs it as `machine,pause` in `faults.csv`.
It has a thread on each of the trial's cores, and on those in `LAYERCAST_WITNESS_CORES`, such as `0` or `0,1`, where no test may run.
Each sleeps in steps of 5 ms. A *stall* is 40 ms or more in which all of them were overdue, and one outside the trial's cores was neither
running nor waiting for a CPU or for memory. So load is no stall. Without that variable, a thread on any core may show the same.

| What | Under a stall |
|---|---|
| Outcomes | Are excused as by a pause of every node for that time. A decode that the stall made late has no layer. With `corrupt`, a phone that lacked slots may be `failed`. |
| A false layer, a second plan, a late decode, a lost report | Are never excused. A phone that was spared a corrupt packet and went higher is decoded again. |
| The store's recovery | May take longer by the stall's length |
| A schedule's verdict | May also be the one that is right with the simulated outcome in place of each that the stall can have changed |
| What a schedule must not see | Leaves those outcomes out |
| What it must see | Must still be seen, and not in outcomes that only the stall can have changed |

A trial that could not tell fails: if a stall hid a fault's whole effect, or spoilt most outcomes. So does one in which a stall kept
reports on a disk until a fault destroyed it. A stall of the disk or of some cores excuses nothing; `delays.txt` lists the latter.
The cases in `tests/cases` print any stall, and are excused nothing.
