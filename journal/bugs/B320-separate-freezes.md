# B320: Two separate freezes take back all that a host played between them

Status: fixed
Found by: an independent tester of the fix of [J210](J210-members-frozen-at-other-addresses.md), who is a model.

## How it showed

A tower froze with its clock for 13 s, while the hosts played on with the other. Late in that time they froze for 2 s by themselves. When the tower thawed, they were `paused` from
segment 0 on, and not from 9. Good outcomes left the share, so one small miss made a sound run `broken`, 2 times of 2. The fix of J210 had caused it.

## Cause

A host took on a peer's lapse if their last agreement lay within it. That is nearly always so for a peer that froze, however long ago, and whoever has confirmed the host's clock since.

## Fix

A peer that agrees with the new clock and has never leapt vouches for its last prompt agreement with the old one. No lapse reaches back past that.

Letting a peer vouch for times outside its own lapse was the other choice. But a relay's lapse may still grow when it hears its tower's.

## Cost

A peer that was behind too and has restarted since has forgotten its lapse, so it vouches wrongly. That widens [J320](J320-lapse-never-told.md) a little, by reading.
A host that hears the thawed tower before any sound peer still takes back too much. No independent tester has tried this fix.

## Test

`tests/cases`, case B320. `Leaps.ATowersLapseTakesBackNothingThatASoundPeerConfirmed`.

## A peer that has restarted

Such a peer has forgotten its lapse, and vouched for what its earlier process had agreed to. Each answer now says since when its process has kept
the time, and it vouches for nothing before that. The cost: after a sound peer's restart, a host can take back more than it had to.
The test is `Leaps.ButAPeerThatHasRestartedSinceMayHaveForgottenItsLapse`.

Relays that freeze just after their child are [V250](V250-relays-freeze-after-their-child.md).
