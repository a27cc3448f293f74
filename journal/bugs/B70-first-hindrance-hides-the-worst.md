# B70: A silent tower names what began its silence, however little that cost

Status: fixed
Found by: the towers' own tests, under ThreadSanitizer on an overloaded machine.

## How it showed

A tower restarted with an empty disk while the store was down. It stayed off air for a minute, and never said that it waited for the store.

## Cause

It kept the first reason of a gap, so that catching up afterwards would not take the blame. Under load its first plan was slow, and
that brief reason hid the lasting one.

## Fix

It counts the slots of its latest gap by reason, and names the reason that cost the most. Naming the last reason would blame the catching up,
so that lost by reasoning.

## Cost

A gap with two long causes still names only one.

## Test

`Towers.NameWhatCostTheMostOfAGapAndNotWhatBeganIt`.
