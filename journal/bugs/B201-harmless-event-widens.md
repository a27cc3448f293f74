# B201: A harmless event widens the interval 290 times

Status: fixed
Found by: an independent tester of the planner's fixes, who is a model.

## How it showed

An event that loses 0.1% took the lower limit of 200 phones from 99.994% to 98.1%.

## Cause

[N31](N31-interval-and-seats.md)'s first fix charged an unmet phone with every struck segment. We had liked that it needs no model of
the event, and had checked only thousands of phones.

## Fix

It charges what the worst seat loses in the stored plan, on the channel that the report's advice already builds for an event. Where phones
differ in a trace's offset or in a phase, one is taken to fail always if any can fail.

## Cost

A verdict evaluates four plans under each group's hardest events.

## Test

`tests/cases`, case B201.
