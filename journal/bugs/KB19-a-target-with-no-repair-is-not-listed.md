# KB19: With `shed_peaks`, a target with no repair packets can reach nobody, and not be listed as shed

Status: open, with no case
Found by: a model's reading of the journal, the manual and the code at e09af1e2. It has not been reproduced since.

[The check of 0.7](../checks/promise-check-0.7.md) met it once. A segment counts as shed only if its layer is not sent at all. It should go by the predicted failure. That was not tried.
