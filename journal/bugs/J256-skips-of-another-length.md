# J256: `skips` gives an outage another length, or a huge key frame hides it

Status: open
Found by: generated files, whose generators a model wrote.

## How it showed

A key frame of six times the mean, just after an outage, shortens it. Where that frame holds more than the outage lost,
the file passes without `skips`. Beside whole seconds or heavy jitter, a sender that is slower than `interval_ms` gets
losses that it did not have. In a file of under a minute, `346` and then `446` are taken for 100 s apart, and may be 60.

## Cause

A key frame looks like rows that waited for the link. A slow sender looks like missing rows. The digits can be read both
ways.

## Fix

[One attempt](../clocks-earlier-key-frames.patch) let a rush excuse a gap only if it takes the rows as far ahead as they
have been before. It found the one hidden outage in 400 files. But of 400 uneven senders with a stall and no loss, it
refused 315, where 127 were refused without it. We dropped it.

The refusal that offers `skips` names a slow sender as the other cause, and a note now says that the losses were
measured against `interval_ms`. Nothing was tried for the digits, as the file cannot tell.

## Cost

None.

## Test

`tests/bugs`, case J256. It exits 1.
