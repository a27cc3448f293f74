# KB36: Five edges leave needless doubt

Status: open, with no case
Found by: a model's reading of e09af1e2.

A supervisor ends just before the last deadline. A zone heals in part. A host starts early after every machine has rebooted. `stop` or SIGTERM comes during a kill. A batch from an empty disk replaces a gap.
Each was seen once or read, and none has been reproduced. They can make a run `incomplete`, and never `kept`.
