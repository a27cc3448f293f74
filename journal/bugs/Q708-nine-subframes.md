# Q708: LTE is offered nine subframes, which no such cell has

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: 5,700 kbit/s at MCS 9 in 10 MHz was offered `subframes = 9`.
- Cause: the offer went up to the whole frame.
- Checked: srsRAN's code for TS 36.331 has six bits for a frame in `MBSFN-SubframeConfig`, and a second element for Release 14, which adds subframes 4 and 9.
- Fix: offers end at eight. A scenario may still ask for nine or ten, as those of e09af1e2 could, and is told that this takes a carrier of its own.
- Test: case Q708.
