# J81: A run on a cluster accepts more receivers than a host can restart in two segments

Status: fixed
Found by: the fixer of H14, who is a model.

## How it showed

`run --cluster` accepted 400 receivers on one host, with segments of 100 ms. Killed at once, they took 13 to 16 segments to resume, where
the promise is 2. `slowest_resume` reported it truly. A local `run` refused the same layout.

## Cause

A host forked itself and loaded the program for each receiver, one after another. The limit that H14 brought was part of the sizing of a local run, and a run on a cluster
is not sized. That limit also took 3.5 ms for a start, which is one machine's figure.

## Fix

A host loads the program once for all that are wanted, and that process forks them as children of the host. The 400 now resume in 1 or 2 segments on five shared cores.

Each host measures the CPU time of its first start, and tells the operator how many it could restart. `run` refuses more before air time, and names a number that
would do. Sizing takes the same measure from its sample of real receivers.

Our first limit let the starts fill half of the two segments. It accepted the 400 on two cores, where they took 3. Their exits and the host's notice of them cost as much as the
starts, so that left no slack. The limit was then a third, and is an eighth since [J261](J261-restarts-at-the-limit.md).

[The design](../decisions/receivers.md#starting-many-at-once) has the options.

## Cost

A host needs one more process while receivers start, and one more descriptor. The status message has a new field. A cluster refuses layouts that it used to
accept, unless it is forced. A local run accepts more: with segments of 100 ms, about 300 receivers a host on two cores and, by the formula, 700 on six, where the limit was 57.

One receiver a host is always accepted, however short the segments. If it then takes too long, the verdict says so.

## Test

`tests/cases`, cases J81 and H14. `ReceiverPoolTest.ReceiversThatDieTogetherAreForkedByOneStarter`,
`ReceiverPoolTest.NoReceiverIsLostOrDoubledWheneverItsStarterIsStruck`, `Sizing.RestartsTakeLongerOnFewerCoresButNeverLessThanTheForks` and
`CrowdedHost.IsTheSlowestThatHasMoreReceiversThanItCanRestart`.
