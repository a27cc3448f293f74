# KB8: A list of frames passes as segments under a layer's heading

Status: open
Found by: a model's reading of this journal.

- Shows: Frames under `layer1`, or with uneven key frames, gave 38 slots for a need of 111.
- Cause: Nothing in such a file says how long a row lasts. [Y8](Y8-frames-as-segments.md) refuses those with some other sign.
- Fix: No further attempt has been made. Demanding a column `segment` would close it, and would refuse sound tables that e09af1e2 reads.
- Cost: A plan can come out too small.
- Test: Case KB8, which is expected to fail.
