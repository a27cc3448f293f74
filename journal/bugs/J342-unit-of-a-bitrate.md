# J342: A bitrate's column of units gets a table of sizes refused

Status: fixed
Found by: an earlier tester of the readers, who is a model, and who left it as a lead.

## How it showed

`base,top,bitrate,unit` was refused for the `kbps` in its last column. Release 0.4.0 read it.

## Cause

Since L55, a column of units was taken to be the layers' unless their headings said bytes.

## Fix

A unit per second is the bitrate's if the table has one, and the layers add up to over 30 times as much. Layers in that
same unit would add up to about the bitrate, and are still refused.

## Cost

None. Beside a bitrate in bit/s, or one under another heading (B341), the layers still need "bytes" in their headings.

## Test

`SizesTable.AColumnOfUnitsMayBeThatOfABitrate`.
