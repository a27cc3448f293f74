# Z801: A cut frame of FFV1 passed after a copy

Status: fixed
Found by: a model's trial of 12 encodings in 12 containers, at 06f58fe3. It is what the fix of [V407](V407-cut-frame-in-another-container.md) left.

- Showed: A file of FFV1 that ended inside a frame was copied into Matroska. `import` took the copy, whose last picture the decoder made up.
- Cause: V407's check puts other bytes after the last frame, and sees whether the picture changes. From version 3 on, a frame of FFV1 ends in the lengths of its slices, so FFV1 was left out.
- Fix: Versions 0 and 1, which have no global header, get the check. In version 3 the decoder finds by itself that the lengths do not add up.
  The check's usual 64 bytes missed one cut of three in RGB, so FFV1 gets 65,536.
- Test: Case Z801, and `test_a_file_that_ends_inside_a_frame_is_refused` with both coders.
