# V405: Joined logs that each begin with a byte order mark are refused

Status: fixed
Found by: a model's test of 11b067f0.

- Showed: two files that were saved as "CSV UTF-8" were joined. The second's heading was refused as a reading, for a cause that could not be seen.
- Cause: the mark was taken off only at the file's start.
- Fix: each line of a table loses it, where the text is cut into lines.
- Cost: none was measured. It is one comparison for each line.
- Test: `TableShape.JoinedFilesMayEachHaveAByteOrderMark`.
