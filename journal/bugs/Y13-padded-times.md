# Y13: Padded times are called UTF-16, and the wrong line is blamed

Status: fixed
Found by: a model's test of 491e7f72.

- Showed: A modem pads its times with zero bytes. Without them, one short line had a sound one refused. A `.pcap` was called UTF-16 too.
- Cause: Any zero byte refused the file. Without headings, a separator at the end of each row made all rows odd.
- Fix: Zero bytes at a cell's end are padding, and any others are refused with their line. Rows are held against the widest, and that is blamed itself if most rows agree. A capture is known by its first four bytes.
- Cost: None is known.
- Test: `tests/cases`, case Y13. [The decision](../decisions/rows-that-are-no-readings.md) has the options.
