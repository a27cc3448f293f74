# KB32: The authority's key lies among the nodes' keys, and no host can be revoked

Status: open
Found by: a model's reading of e09af1e2.

## What is fixed

One host's key could lower any phone's outcome, by reporting it as a guest. No guest now lowers its home's timely decode, and two that differ make the run `broken`.
`StandInsTest.NoGuestLowersItsHomesTimelyDecodeAndTheDifferenceBreaksTheRun` shows it. Such a host can so still break a run, but not in silence.

## What is open

`init` writes the authority's key into `keys/`. Whoever copies that whole folder to each machine lets any of them certify nodes. To move it takes an upgrade step for every cluster, and was not done.

## Test

`tests/cases`, case KB32, which is expected to fail.
