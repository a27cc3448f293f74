# J40: Where sizes vary, faster codes cost more than their 0.25% of the bitrate

Status: fixed
Found by: a fixer of the planner, who is a model, while measuring the cost of U1's fix.

## How it showed

At 611951c full-match has 3,773 kbit/s, and 3,786 with dense rows: 0.34% less. With an honest margin for XOR rows it was
0.77%.

## Cause

Where sizes vary, only the rows' own harm was held to the tolerance. What the plan gave up to pass their certificate was
not counted.

## Fix

The certified plan is now set against the certified dense one, as with constant sizes. If it has lost too much twice, the
lower layers go dense one by one.

## Cost

One more certificate, and sometimes more: up to 10 s of CPU for full-match.

## Test

`CodeChoice.CostsNoMoreBitrateWhereSizesVary`. By the program of 611951c, its second case loses 0.28%.
