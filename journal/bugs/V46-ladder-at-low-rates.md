# V46: At about 80 kbit/s, x265 with `ladder`'s options does not fit the budget

Status: fixed
Found by: an independent tester, who is a model. Its test is case V46 of `tests/cases`.

- Harm: lesser, since `plan` refuses it. Promise: D111. It takes a low bitrate: at 128 and 296 kbit/s it fitted, the latter by 0.5%.
- Steps: `ladder` on a scenario with `layer_kbps`; encode with its options; `import`; plan with sizes.csv.
- Figures: `-maxrate 63k -bufsize 15k`, for 9,993 bytes, gives a segment of about 11,100, and status 3. Control, with x265's `info=0`: at most 8,884.
  x265's sizes vary by about 1% from run to run.
- Cause: each imported piece has a container and repeats x265's 2.4 kB of settings. `container_bytes` is 0 unless the scenario has imported `files`.
- Fix: For a whole video without files, the options leave 1,100 bytes and 720 a second for the container, and `ladder` names `-x265-params info=0`.
  That costs 15 kbit/s with segments of 1 s.
