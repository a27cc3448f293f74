# V501: An unconfirmed decode from the past beats a confirmed one of a paused host

Status: fixed
Found by: a model's test of 83c1dbbb. It is what the fix of [V481](V481-killed-while-in-the-past.md) left.

- Showed: 40 exported rows of layer 2, `paused`, became layer 0, present and `in_doubt`.
- Cause: an unconfirmed decode gave way only to a present outcome.
- Fix: it also gives way to an absent one that has a layer, if it reached the phone's target itself. So no miss is hidden.
- Cost: none. A decode below the target still leaves the phone in doubt.
- Test: `HostClocksTest.AnUnconfirmedDecodeSaysNothingAgainstItsHostsConfirmedBatch`.
