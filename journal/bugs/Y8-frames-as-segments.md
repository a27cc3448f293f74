# Y8: A list of frames is read as segments

Status: fixed
Found by: a model's test of 491e7f72.

- Showed: `pkt_size,pict_type` gave 38 slots for a need of 111.
- Cause: Only a column of times could show that the rows were no segments.
- Fix: Rows that are three times their neighbour and the median, at a fixed distance of eight rows or more, are key frames. A column of picture types, a count of frames and a heading such as `pkt_size` tell too. A column `segment` settles it.
- Cost: Short segments with rare, large key frames need that column. Bare frames still pass if their key frames are uneven, or under the manual's own heading `layer1`, where even peaks are ordinary.
- Test: `tests/cases`, case Y8. [The decision](../decisions/rows-that-are-no-readings.md) has the options.
