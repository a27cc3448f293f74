# Z801: A cut frame of FFV1 passes after a copy

Status: open
Found by: a model's trial of 12 encodings in 12 containers, at 06f58fe3. It is what the fix of [V407](V407-cut-frame-in-another-container.md) leaves.

## How it shows

A file of FFV1 that ends inside a frame is copied into Matroska. `import` takes the copy, whose last picture the decoder makes up.

## Why it is open

V407's check puts other bytes after the last frame, and sees whether the picture changes. From version 3 on, a frame of FFV1 ends in the lengths of its slices,
so that would refuse whole files too. Asking the check only of versions 0 and 1 has not been tried. FFV1 is for archives, and is not broadcast.

## Test

Case Z801, which is expected to fail.
