# N502: Two brief pauses on two hosts make a run `broken`

Status: open, with no case
Found by: an independent tester, a model, in trying to break 14e03db8.

Of three nearly empty hosts, the first stood still for 150 ms, and the second 2 s later. 48 phones of the first were `missed` in the segment of the second pause, in three runs of three.
673c98f4 missed none. Killing a receiver of the first, and then the second's guest receiver, did the same.

## Cause

After [its claim had lapsed](../decisions/claims-lapse.md), the first host skipped the phones that stand-ins held, although it was well again. A stand-in that pauses drops its guests' outcomes,
so the home's stood, and a phone that a present home never began is `missed`.
