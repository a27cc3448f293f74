# Q102: A slow host whose phones overrun the margin sheds none

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

Four hosts had two dear phones each, and a margin of 50 ms. Beside six busy loops, one host's phones were `missed` for nine segments, and none moved.

## Cause

The probe tells only how many phones fit a frame, and not whether one fits its margin.

## Fix

A late phone [voids the claim](../decisions/claims-lapse.md), as an unplayed one does. A trial has at least one seat, so a host of two risks half its phones in each, at waits that double.

## Test

`StandInHost.GoesOnPlayingWhatItNoLongerClaimsAfterATurnThatFailed`, and case Q204.
