# KA24: A flood shuts the metrics out, old segments can be replayed, and a key's buffer stays

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

All three were found by reading.

## Cause and fix

| Part | Cause | Fix |
|---|---|---|
| 64 connections within one handshake shut Prometheus out | A full server pushed out its oldest caller, whoever filled it | It pushes out the oldest of the address with the most |
| A library receiver that has heard nothing newer takes a replay | A replay has the very bytes of the broadcast, and the decoder reads no clock | None is needed: see below. |
| The C library's buffer of a key's file is not wiped | OpenSSL reads through it | None. A node needs that key until it ends, so whoever can read its memory has the key anyway. |

The replay breaks no promise. The decoder must give those layers to a receiver that hears the same datagrams live. Each layer has its signed segment number,
so a receiver with a clock drops the old ones, and a replay cannot push a newer segment out of the window. A call that skips segments was built, and dropped:
it gave the receiver just what that comparison gives.

## Cost

A full server counts its 64 callers for each new one. Before a handshake it knows only addresses, so a flood from 64 of them, or from the caller's own, still wins.

## Test

`Pages.ManyCallersOfOneAddressPushOutNoneOfAnother`, which fails without the fix.
`PacketDecoder.AReplayKeepsItsOwnNumbersAndCostsTheLiveSegmentNothing` passes on the unchanged decoder.
