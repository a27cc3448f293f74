# Q515: On 100 MHz, a plan certified for 99.5% fails 80% of its segments

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: NR in 100 MHz at MCS 28, with 26.5 dB at 100 Hz under TDL-C300. The bound was 0.49%, and with EESM over every resource block 787 of 1,000 blocks failed.
  Phones shared the error, so `simulate` could not show it.
- Cause: EESM looked at 32 points of any band. Points 3 MHz apart miss notches of 0.2 MHz, so the effective SINR scattered too widely. That is cautious
  in the tail, and flatters a mode that loses over half of its slots. The audit had only tried 9 MHz.
- Fix: the points lie a twentieth of the inverse delay spread apart at most. See [the levels](../decisions/true-fading.md#the-levels-under-a-profile).
- Cost: time to plan, in proportion to the band. Phones read stored levels, and pay nothing.
- Test: case Q515, and case Q515b on generated links.
