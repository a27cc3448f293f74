# KA1: A host that gets SIGTERM ends with a report undelivered

Status: fixed
Found by: a drill of release 0.6.0. An independent tester, a model, traced it.

## How it showed

SIGTERM came 0.4 s before the end of a cut of 1.2 s. The host ended within 40 ms. A sealed batch and the goodbye stayed on its disk, and 5 segments were `in_doubt`.

## Cause

The host waited only for collectors whose links were open. It also sealed nothing more.

## Fix

`Farewell` seals what is due, and plays on until two collectors have answered and hold all that, for up to 2 s. It then seals the turns that are over,
awaits their readings of the clock, and says goodbye. The process ends when all is acknowledged, or 3.5 s after the signal.

To say goodbye first and then wait would not do: a link that opens long after a goodbye may be another process's, so the verdict doubts that time.

The first attempt failed its script. A supervisor that is ending runs no timers, so a scenario's cut never healed. It now heals it, as it continues a paused node.

## Cost

A host on air takes up to 0.3 s to end. One that owes reports and reaches no collector takes 3.5 s, and a cut that lasts longer still leaves them on its disk.

## Test

`tests/cases`, case KA1.
