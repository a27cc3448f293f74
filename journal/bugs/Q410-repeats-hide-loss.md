# Q410: repeats hid loss

Status: fixed

Found by: an independent tester, a model.

**How it showed.** A link that lost a third and doubled the rest had `loss: 0.0`.

**Cause.** Each datagram was counted.

**Fix.** A packet counts once, by its layer, row and phase.

**Cost.** None that was measured.

**Test.** `Playing.RepeatsHideNoLoss`.
