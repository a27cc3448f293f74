# KB10: An absence can still hide an overload or a crash

Status: open, with no case
Found by: a model's reading of e09af1e2.

A replay finds what the radio would have lost, but not whether the host would have been late. Take a host that is killed, and that would have been overloaded a second later, and one that would not.
Both leave the same records, since nothing ran. So no rule can tell them apart, and the verdict's `needs_excuses` says when that matters.
