# N406: A tower that could not hear a host counts as its witness

Status: open
Found by: an independent tester, a model, as a variant of [N401](N401-a-tower-that-was-down-is-a-witness.md).

## How it showed

One tower was cut off from the collectors until after the run. A host was cut off from the other tower while its start hung, and was then killed. `run` said `kept`. Once the first tower was heard, a fetch said `broken`.

## Cause

A tower's records show that it ran, and not whom it could hear. A hanging start tells only the towers within its reach.

## Why it is open

The directory then holds what a dead tower and a host that was simply down would leave, and that run must be `kept`.
To tell them apart, each tower would have to record that it still hears the other, and `kept` would wait for a tower that lived. That needs a new field in the reports, and was not tried.

## Test

`tests/cases`, case N406.
