# X2: A host gives a tower a new run, reads its files, and stops the cluster

Status: fixed
Found by: an independent tester of misuse and odd input, who is a model.

## How it showed

Settings with a huge serial, sent with a host's keys, made a tower air one of its own files. No later run started.

## Cause

A link took settings from any peer, and the only test was a higher serial.

## Fix

A tower signs the settings that it has from the store or its own disk, with the key that it has already. Every node
takes settings from a link only with a tower's signature.

The first plan was a rule of direction: towers take settings only from towers, and hosts only from parents. But hosts
are each other's parents, so one host could still have captured all hosts with a high serial, for good. A signature also
lets a wiped tower go on taking the settings from a host while the store is down.

## Cost

About 1 kB more in the settings on the wire, and one verification on each node for each run. Not timed.

## Test

`tests/cases`, case X2. `FeedLinkTest.SettingsCountOnlyAsATowerSignedThemWhoeverBringsThem`.
