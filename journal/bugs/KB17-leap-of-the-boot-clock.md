# KB17: A leap of the boot clock reads as a pause

Status: open, with no case
Found by: a model's reading of e09af1e2.

A host cannot tell a leap of its own clock from a standstill. After a thaw a restarted host also misses 4 s more, and brief pauses count against a restart.
The fix to try is to doubt a pause that no peer saw. It was not tried.
