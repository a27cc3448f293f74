# B123: An operator that froze with the hosts confirms a late decode at the end of a run

Status: fixed
Found by: an independent tester of J34's fix, who is a model.

## How it showed

The machine with the hosts and `run` was frozen with its clock for 3 s just before the last segment, and the towers' answers were then 0.5 s
late. All 400 outcomes of that segment were on time, 3 times of 3. 0.4.0 does the same.

## Cause

A host takes the operator's reading by itself while no tower is known to be ahead. It seals its last batch as confirmed, and reads the clock
no more.

## Fix

The operator vouches for no clock until its own has a witness. It answers a question about the time at once, as before, but holds the
reading back and asks both towers. The reading follows in a message of its own as soon as one of them agrees.

| A tower's lower bound is | Then |
|---|---|
| At most 50 ms past the operator's time of asking | The readings from before that question go out. One tower is enough, so a dead or fast one holds nothing up. |
| Over 50 ms past the operator's time when the answer came | That tower is ahead. Until it agrees, only the other's word lets a reading go. The towers soon give their own. |
| Between the two | The answer was too slow to tell, and counts as none |

After 2.5 s with no agreement and no tower ahead, the operator gives its readings unchecked, until a tower agrees again. So towers that
are dead at the end still leave nothing in doubt. The wait runs on the operator's clock, so a freeze uses none of it. A closed link does
not shorten it, because a long freeze closes links too.

The reading itself is unchanged, so it confirms as tight a decode as before. Towers pass on only readings that the operator has let go.

The first form failed the schedule `both_towers_down`, by laying bare an older fault. A host sealed a batch unconfirmed while the operator
waited, and was killed. Its successor confirmed nothing. By the code, it reports the first reading that it gets, which a sibling may have
kept from before the decode, and takes later ones for no better. The failed run's marks were not read. A successor now counts only readings
from after its own start, and the schedule passes.

These lost by reasoning, and none was built.

| Option | Why not |
|---|---|
| Ignore a reading that began in the host's own boot, which was this page's first idea | Machines on one hypervisor freeze together under different boot ids |
| A host needs a reading from the operator and one from a tower | Below the first tier a tower's comes one tier with each question. Most batches would need a mark, and a calm run would end later. |
| Hold the whole answer until a tower agrees | The wait would widen every host's bounds, and slow towers would keep blocks from beginning |
| Give the tower's upper bound as the reading | It is looser by a round trip, which would put tight decodes in doubt on a distant network |

Two overlaps of faults still get a late decode confirmed at the end of a run. Both towers may stay silent, or too slow to tell, for over
2.5 s after the freeze: the operator sees just what it sees when they are dead. Or one tower may freeze with the operator and the hosts: that
looks like a fast clock on the other. To refuse either would leave runs in doubt in which nothing froze.

## Cost

One more small message for each question to the operator, and up to a thousand questions a second to each tower, however many hosts there are.
A reading comes later by 1 ms and a round trip to the nearer tower. If that makes it miss the 250 ms before the seal, the batch needs a mark.
When both towers fall silent, 2.5 s of batches need one, and a run that ends then waits that long. A host that loses power in that time
leaves those batches in doubt.

A calm local run of 2 s with 12 hosts, on 4 cores, ended 2.42 to 2.43 s after going on air before the fix, and 2.43 to 2.48 s with it, in three
runs each. The load on the towers of a large cluster was not measured.

## Test

`tests/cases`, case B123. The `HeldReadingsTest`s, `TimelinessTest.ASuccessorIsNotContentWithAReadingFromBeforeItStarted` and
`FeedLinkTest.OnlyTheOperatorSendsAReadingApartAndOnlyForAQuestionOfThisRun`.

## Left over

A tower could freeze along with the operator and the hosts: [V130](V130-tower-frozen-with-the-operator.md).
