# A witness can be cut off too

## The problem

A host was in reach if any collector answered it. With a collector in each of three zones, that holds for every host of a zone that has lost its link.
A cut of 8 s made a sound run `broken`: see [M400](../bugs/M400-zone-cut-blames-the-cell.md). The judge shared the mistake, so no schedule could show it.

## The rule

The host cannot know which side of a partition it is on, so it only states a fact. It reckons its time away once for each of the seven sets of collectors. A batch
with no excuse names the largest set whose silence would have made one. The verdict turns that into a cut with relays if no other collector was on the block's side.
From there the rule for racks applies: the slots must have reached another host in good time, and a silent collector must have answered somebody else.

| Option | Why not |
|---|---|
| A host is cut off unless it hears two collectors | Two dead collectors would excuse a failed feed. That was a bug of 0.3.0. |
| A collector that hears neither of the others stops answering | The same, and the last collector alive must still take reports |
| Each answer says whether the collector hears a peer or a tower | A zone's own tower is heard, and sends nothing once its plans run out. Two collectors in one zone hear each other. |
| Collectors report whom they heard | They would need the run time and a lineage. The towers' records already say it from the other end. |
| **The batch names the silent collectors** | Chosen. An ordinary batch does not grow, and stored runs lack the field, so they keep their verdicts. |

Only the last was built.

## Whose word puts a collector on the block's side

- **A tower's, if it sent the slots that the host lacks.** The union of both towers' records will not do, since a zone's tower names the zone's collector.
- **A fed host's, if it also heard one of that tower's collectors all along.** A cut never strikes all at once, so a host inside the zone may have the block that its neighbour lacks.
- If no such tower names a collector, anybody's. That errs towards a miss.

## What the property tests found

A tower's record told of the collectors only as a block's last slot left. With segments of 2 s, that showed twice.

- A zone healed just as one of its hosts was cut off by itself. The record named the zone's collector, and the block was a sure miss. Such a host is now partly away, so the miss is in doubt.
- All collectors were dead while a feed failed, and both were back before the block's end. The host had every slot, some of them late, and was `cut_off`. That needs no zone:
  see [M403](../bugs/M403-late-slots-pass-for-a-cut.md). A stricter rule would change stored verdicts, so a record now names only the collectors that answered from the block's first slot on.

## What is left

- The cut of a zone with all three collectors is in doubt ([S223](../bugs/S223-zone-with-all-collectors.md)). It looks like a failed feed beside towers that have lost the collectors.
- A zone with all the hosts counts against the promise. It is the towers' rack that is cut off.
- A host that is cut from the feed and two collectors is absent for each block for whose whole way the third stalls: [KA3](../bugs/KA3-one-collector-stalls.md).
- A tower that wakes during a block's way cannot know whether the collectors ran before, and names those that answer from then on. One that starts then names none: [S224](../bugs/S224-new-tower-vouches-for-collectors.md).
