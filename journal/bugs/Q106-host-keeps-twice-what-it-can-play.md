# Q106: Beside one busy process, a host keeps twice the phones that it can play

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

Four hosts were two fifths full, and one busy loop shared the first one's core. It shed most of its phones, and missed 45% of the rest in every segment. 1,940 were out for three to eight.

## Cause

Receivers that play in waves yield after each cohort, and so won 8% of the core. The probe's thread never yields, and won twice that. Nothing compared the forecast with what was played.

## Fix

[A claim lapses on what was played](../decisions/claims-lapse.md). The probe is unchanged. The tester's script also passed once on 673c98f4, but other work then filled the idle cores, so that run says little.

## Test

Case Q204, and the mishap `ATenthSlowUnseenForGood`.
