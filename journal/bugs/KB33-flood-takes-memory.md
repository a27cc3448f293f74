# KB33: with signed layers, a flood could take any memory

Status: fixed

Found by: a review of the code, by a model.

**How it showed.** By reading: a header may claim 16,383 packets of 64 KiB in each of 16 layers.

**Cause.** Packets were held until their layer was whole, and only then is there a signature to check.

**Fix.** Beyond 256 MiB, the segment that holds the most forgets its packets. One forged packet can still spoil a layer, which is the stated price of
this mode.

**Cost.** None that was measured.

**Test.** `SignedLayers.AFloodIsForgottenBeforeItFillsTheMemory`.
