# KB27: Only one size of the long matches runs with stand-ins

Status: open, with no case
Found by: a model's reading of the journal, the manual and the code at e09af1e2. It has not been reproduced since.

`whole` has them, and passed once at e09af1e2. CI plays only `small`, which has none. [A patch](../patches/restore-matches-stand-ins.patch) gives each size such a form, and has not been run.
