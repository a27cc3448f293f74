# KC2: A host's guests can starve the phones of another host on its machine

Status: open, with no case
Found by: a model's reading of the journal, the manual and the code at e09af1e2. It has not been reproduced since.

A guest receiver yields only to its own host's receivers, and its priority is no lower than that of the others'. It would take several hosts on each machine, a fitted crowd and a lost machine. Giving guests a lower priority than any home was not tried.
