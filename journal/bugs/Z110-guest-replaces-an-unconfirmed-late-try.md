# Z110: A guest replaces its home's late try while no reading confirms that

Status: fixed
Found by: a model's review of the counting of guests, by reading. No release had it.

## How it showed

A phone decoded its base at home, and was late with its target. A stand-in decoded both. Until a reading confirmed the home's clock, the stand-in's decode counted.

## Cause

An unconfirmed layer turned the outcome into a miss in doubt, which ranks below a guest.

## Fix

In a run with stand-ins, a try that was late below its target only loses its layer, and stays `missed`. One with no layer always did.

## Test

`StandInsTest.ALateMissAtHomeStandsEvenIfNoReadingConfirmsItsLowerLayer`.

## What remains

A try that had reached its target, and was late only with a higher layer, is in doubt until the reading comes. A guest may take its place meanwhile, which hides no miss.
