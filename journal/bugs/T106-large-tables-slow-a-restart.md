# T106: With large tables of seats, one restart makes the run `broken`

Status: fixed
Found by: an independent tester of release 0.6.0, who is a model.

## How it showed

With six tables of 250,000 seats, a host took 3 or 4 segments to resume.

## Cause

The settings held each seat as an item of a list. A host read them and wrote them, and its starter read them again. Sizing did not count that.

## Fix

The settings hold each table as one text, in which a repeated number takes a byte. That host now resumes in one segment.
Tables, traces and sizes have no common limit, so each machine also times writing and reading the settings. `run` refuses them if twice that takes over a segment.

We did not keep only the seats that have phones. Towers and reports use the whole table.

## Cost

With 17 digits to each of those 1,500,000 seats, that takes 1.3 s, and the run is refused.
A program that reads `seats` from `run.json` must now read `packed_seats`. The timing leaves out the network, and other hosts that restart on the same cores.

## Test

Case T106, `Sizing.RefusesAScenarioThatAHostCouldNotReadAgainInTime`, and the tests of `PackedNumbers`.
