# KB22: Phones can be out for three to five segments if their stand-in fails as it takes over, or if collectors restart or lag

Status: open, with no case
Found by: a model's reading of the journal, the manual and the code at e09af1e2. It has not been reproduced since.

The manual states these as limits, and none has been shown to be unavoidable. [Z1701](Z1701-stand-ins-fail-when-all-collectors-lag.md) mended collectors that are up to 200 ms away. The rest was not tried.
