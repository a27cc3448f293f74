# Q1: `import` gives a cut video the wrong cause and cure, by chance

Status: fixed
Found by: an independent tester, a model, after a test of it had failed in CI.

## How it showed

VP8 or FFV1 was cut inside a frame and copied into Matroska. `import` said that the last segment "does not play alone", and advised encoding it again.
VP8 did so in all 28 tries on three cores or more, and FFV1 in 4 of 48 on two or more.

## Cause

Each piece's pictures were compared with the file's before the cut was looked for. What a decoder makes up for the rest of a cut frame differs from run to run.
Decoding on one thread was tried, and 5 tries of 48 still went wrong.

## Fix

If the last piece is the unsound one, `check_pieces` looks for a cut frame before it blames the piece.

The two other comparisons of pictures, in `refuse_cut_frame` and `lacks_end_of_frame`, take any difference for damage. Only a damaged frame's picture varies,
so chance cannot make those wrong. `watch` compares no pictures.

## Cost

Two or three more starts of FFmpeg, for a file that is refused anyway.

## Test

`test_a_cut_frame_is_named_although_its_picture_differs_between_runs` in `tests/cli/test_import.py` makes the piece's pictures differ every time.
