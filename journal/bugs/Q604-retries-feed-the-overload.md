# Q604: After one burst of other work, retries keep an accepted crowd missing to the end

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

Five hosts shared a core, which their 60 phones filled to a fifth. Each phone took half its margin. After one burst of 0.9 s, 50, 60, 60 and 60 phones missed in the four segments.

## Cause

The burst made several waves due at once. Each phone overran because the others had the core, and was played again at once, with the same result. Later waves joined in.

## What failed

[A random back-off that doubles](../patches/repeats-back-off.patch) changed nothing: 50, 60, 60 and 60 again. Any overlap spoils both tries, and a spoilt try costs as much as a good one.
That is pure ALOHA, which collapses above 18% of load. Each try came to take over a second.

## Fix

A repeat books its core, for all hosts of the machine, and rests for a random part of a margin if the core is taken or the try fails. A receiver whose phones have overrun,
and take over an eighth of the margin each, books it for first tries too. A calm run books nothing.

Bookings are the lanes' locks of moments, so a receiver that is stopped holds nobody up for long. They lay on `/dev/null` until [N503](N503-a-lock-on-dev-null.md).

## Test

`Receiver.RepeatsNothingWhileAnotherHasBookedItsCore`, `Receiver.BooksItsCoreForFirstTriesOnlyOnceItsPhonesHaveProvedDear` and `CoreBookings.KeepAnotherProcessOffTheCoreUntilTheyEnd`.
