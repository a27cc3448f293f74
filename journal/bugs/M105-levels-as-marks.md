# M105: Signal strengths are taken for marks of lost packets

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

A Wi-Fi log of the ORBIT testbed lacks 64 of its 300 numbers, and was refused. Ten of its signal strengths are 254 or 255, which is
-2 and -1 in a byte, and the rest are 0 to 6. Release 0.4.0 read it.

## Cause

Odd values counted as marks unless twenty times as many numbers were missing.

## Fix

Eight gaps or more show that lost packets have no rows. A column of numbers then passes, unless it has more odd values than numbers
are missing, or is headed as a status or a delay.

## Cost

A log that marks some lost packets by a level, and leaves out more of them, reads only the latter.

## Test

`Traces.OddLevelsAreNoMarksWhereTheNumbersHaveManyGaps`.
