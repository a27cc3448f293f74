# KA24: A flood shuts the metrics out, old segments can be replayed, and a key's buffer stays

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

All three were found by reading.

## Cause and fix

| Part | Cause | Fix |
|---|---|---|
| 64 connections within one handshake shut Prometheus out | A full server pushed out its oldest caller, whoever filled it | It pushes out the oldest of the address with the most |
| A library receiver that has heard nothing newer takes a replay | A one-way broadcast has no proof of freshness, and the decoder could not be told the time | `PacketDecoder::skip_to` |
| The C library's buffer of a key's file is not wiped | OpenSSL reads through it | None. A node needs that key until it ends, so whoever can read its memory has the key anyway. |

## Cost

A full server counts its 64 callers for each new one. Before a handshake it knows only addresses, so a flood from 64 of them, or from the caller's own, still wins.
A receiver that never calls `skip_to` takes replays as before.

## Test

`Pages.ManyCallersOfOneAddressPushOutNoneOfAnother` and `PacketDecoder.TakesNoReplayOfTheSegmentsThatItSkipped`.

TO RUN: both, the first also without the fix; cases L10 and X4; `tests/install`.
