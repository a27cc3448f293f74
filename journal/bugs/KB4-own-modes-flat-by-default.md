# KB4: With modes of your own, fading is flat by default

Status: fixed
Found by: a model's reading of the journal and the manual, at e09af1e2.

- Showed: such a plan failed 42% of its blocks under a delay profile, for a certified 0.5%. Y17 had mended only the standard carriers.
- Cause: the profile was left open only on a standard carrier.
- Fix: it is open wherever every mode has a `code_rate`. Without one, no profile can be worked out.
- Cost: those scenarios can need more slots, and plan more slowly. `fading.profile = "flat"` gives the old answer.
- Test: case KB4.
