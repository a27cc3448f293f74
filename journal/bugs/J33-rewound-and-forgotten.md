# J33: A host that ran is `down`, if its disk is rewound and its parents restart

Status: fixed
Found by: the designer of the rules of absence, who is a model.

## How it showed

A host could not reach the collectors. It came back on an old copy of its disk, and both towers and the other
host restarted meanwhile. It was `down` in segments that it had played.

## Cause

Its disk took every batch, so it warned nobody, and only its parents' memory knew how far it had got. All that
was left then looked like an early death beside live collectors.

## Fix

A host now warns its parents whenever no collector has taken a batch after 1 s, whatever its disk did. A parent
reports that once, and once more when the trouble or the link ends, with exactly how far the host got. Those segments
are never `down`, and a plain kill still leaves nothing unreported. If the parent dies in between, its own last
report shows how long it lived, and what the host may have sealed until then is `in_doubt`.

This replaces J32's marks, which reached ahead by doubling.

| Option | Why not |
|---|---|
| Those marks for every outage of the collectors | A plain kill after a long outage would be unreported |
| A mark for each segment | Each is a writer in every inventory |
| The children's progress in each of a parent's batches | The verdict would read several more segments for each gap |
| A file on the parent's disk | One more synced file, and the word would not reach the collectors until the parent returned |

All were compared on paper.

Two histories still cannot be told from a plain death, since no node that is left holds anything that differs. In one, the
cut, the rewinding and the death of all parents come within about a second, so the death seems that much earlier. Doubting
it would put every restart of all hosts in doubt. In the other, the parents are cut from the collectors too, and lose their
disks. Their own outcomes are then unreported or, if their disks are rewound as well, in the same case.

## Cost

Two records from each parent for each child in every outage of the collectors. A host that dies together with a parent, during
such an outage or just after it, has up to 2 s more in doubt.

## Test

`tests/cases`, cases J33 and J32. `Feed.AParentMarksWhenItsChildsBatchesStopReachingCollectorsAndHowFarItGot`,
`GapsTest.AParentThatDiedWhileItWatchedLeavesADoubtAsFarAsItLived`. The property test has no rewound disks.
