# KB13: Some slow starts pass for `down`

Status: open, with no case
Found by: a model's reading of e09af1e2.

A supervisor that hangs on the cluster's directory has no keys, and so cannot tell the towers. Nor is there a record of a fatal signal on a read-only disk before a reboot, of a hold under 0.4 s, or of a hang's edges.
Each can hide a resumption that was too slow. [The page on witnessed starts](../decisions/witnessed-starts.md) has the design that leaves them. No fix was tried.
