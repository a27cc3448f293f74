# Q504: A certificate of 99.999% fails four times too often under a profile

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: NR in 20 MHz at MCS 28, with `rician_k = 5` under TDL-B100. The bound was 7e-6, and 4e-5 failed in the reference.
- Cause: the quantiles ended at 9e-4, and beyond them the tail fell as the stand-in's does. At a high code rate one notch is enough, so the true tail is flatter.
- Fix: subset simulation takes the quantiles down to 1e-7. See [the levels](../decisions/true-fading.md#the-levels-under-a-profile).
- Then: that plan was rightly refused, but the search for its smallest budget went on for minutes, through certificates of 10 million paths on 40,000 slots.
  Under fading and a `plan_for` above 0.999, it now ends at four times the carrier, or at 2e7 times the allowed failure if that is more.
- Cost: about twice the draws for the levels.
- Test: case Q504.
