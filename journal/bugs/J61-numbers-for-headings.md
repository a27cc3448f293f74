# J61: The headings `0,1,2` that pandas writes become a segment

Status: fixed
Found by: an independent tester of what the product reads, who is a model.

## How it showed

A table of sizes gained a first segment of 0, 1 and 2 bytes, and the others moved by one.

## Cause

A row of numbers was always data.

## Fix

A first row that counts its columns, above real sizes, is headings. The layers must then be named.

## Cost

Such a table needs `columns`.

## Test

`SizesTable.HeadingsAreTakenNeitherForATitleNorForASegment`.
