# N204: Under `--stand-ins auto`, an added host stands in for a host on its own core

Status: open, with no case
Found by: an independent tester, a model, at 673c98f4.

`host-1` and the added `host-3` shared one core, and `host-2` had another. When `host-1` was killed, `host-3` played all its phones, in three runs of three. If `host-3` comes from `init`, `host-2` plays them.

`homes_of` knows the machines only of the hosts that the run began with, so a later host has a machine to itself. Its beat could name its cores. No fix was tried.
