# Q513: Under very slow fading, no budget is enough with 3 dB to spare

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: flat fading at 0.003 Hz was refused from 26 to 29 dB, although a quarter of the carrier had a certificate.
- Cause (from reading): a layer was called hopeless by a table of as few as 2,048 paths, with no certificate.
- Fix: with the planner of 673c98f4, every seat that we tried from 25.5 to 29 dB has a budget. We did not find out which of its changes did that.
- Tried: judging by the last table but one, which has more paths. It changed none of eight plans, and is [a patch](../patches/hopeless-by-the-larger-sample.patch).
- Left: the tables are still samples, so a seat within their error of the limit can be called hopeless.
- Test: case Q513.
