# V353: A rolled-back host that ends before it hears a collector makes a finished run `incomplete`

Status: open
Found by: a model's test of an attempt at [V180](V180-restored-host-marks-a-finished-run.md).

## How it shows

A host's volume is rolled back to a time at which the host was down in a run. It starts, hears only another host, and is killed. Its next process delivers its mark,
and a fetch turns the 10 rows `down` of that gap into unreported ones.

## Cause

The mark has no time, and only its own process knows that it was made after the gap had ended.

## Why it is open

The next process finds the same mark as if the host had truly found no feed within the gap, and a clone of its volume had then taken over. To take it back could give a false `kept`.
A time of the wall clock in the mark would tell the two apart, but no verdict rests on wall clocks. Neither was built.

## Test

Case V353, which is expected to fail.
