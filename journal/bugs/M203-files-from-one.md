# M203: `files` that count from 1, or are padded with zeros, are refused

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Files such as `v0-00001.m4s`, as DASH packagers write them, gave "there is no file".

## Cause

`{segment}` was filled in from 0, and without padding.

## Fix

The loader looks for segment 0 or 1 in up to 12 digits, and for layers in up to 5. It stores what it found in the pattern, as in `{segment=00001}`,
so a tower reads the same files and never looks for itself. Files of two widths are refused, unless one set begins at a plain 0, as the pattern says.

New fields in the stored settings were the other way. An older program would have ignored them and opened the wrong file. Now it finds none.

## Cost

A video that lacks every file of its segment 0 is read as counting from 1.

## Test

`Load.FilesMayCountFromOneAndBePaddedWithZeros` and `Load.FilesInTwoNumberingsAreRefusedUnlessOneIsThePatternsOwn`.
