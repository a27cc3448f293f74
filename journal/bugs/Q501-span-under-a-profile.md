# Q501: Packets of several slots under a delay profile fail four times too often

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: LTE in 3 MHz at MCS 9, with 21 dB at 35 Hz under TDL-C300, in packets of 4. The bound was 0.45%, and 2.1% failed in the reference.
- Cause: the stand-in was matched to the loss of one slot, and has the memory of the band's mean power. Notches come and go faster. A packet is lost with
  any slot, so each further onset of a fade counts.
- Fix: both sides' quantiles are those of the least power in a packet of the plan's span. See [the levels](../decisions/true-fading.md#the-levels-under-a-profile).
- Cost: such plans need more slots, and the levels take longer by the number of moments in a packet at which the band differs.
  The span is still chosen on the levels of one slot. No promise rests on that choice.
- Test: case Q501, and case Q515b on generated links.
