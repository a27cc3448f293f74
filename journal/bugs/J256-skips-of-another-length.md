# J256: `skips` gives an outage another length, or a huge key frame hides it

Status: fixed
Found by: generated files, whose generators a model wrote.

## How it showed

A key frame of six times the mean, just after an outage, shortens it. Where that frame holds more than the outage lost,
the file passes without `skips`. Beside whole seconds or heavy jitter, a sender that is slower than `interval_ms` gets
losses that it did not have. In a file of under a minute, `346` and then `446` are taken for 100 s apart, and may be 60.

## Cause

A key frame looks like rows that waited for the link. A slow sender looks like missing rows. The digits can be read both
ways.

## Fix

- An uneven sender's silence lasts what the clock says. Nothing after it makes up for it.
- `skips` is refused where a coarse or jittery time falls behind like clockwork, with the `interval_ms` of the slower sender that
  writes the same file. So it is where the sender plainly slows down for a while. M106 is what remains of that.
- Digits that may be a number or a packed time are refused, unless the end of some minute tells.

[An earlier attempt](../patches/clocks-earlier-key-frames.patch) let a rush excuse a gap only if it takes the rows as far ahead as they have
been before. Of 400 uneven senders with a stall and no loss, it refused 315, where 127 were refused without it. We now accept
such refusals: see J257.

## Cost

A log that lacks exactly every tenth row beside whole seconds is refused too.

## Test

`tests/cases`, case J256, and `ReplayByTime.DigitsThatMayBeANumberOrATimeAreRefused`.
