# M508: Secret keys stay in freed memory

Status: fixed
Found by: an independent tester of release 0.5.0, who is a model.

## How it showed

It was found by reading.

## Cause

OpenSSL wipes its own copies. Ours were plain arrays and strings.

## Fix

These are wiped as they end: the library's signing key, a datagram key and each that is derived from it, and the text of a private
key that `init` makes.

## Cost

The C library's buffer, through which OpenSSL reads a key's file, is still not wiped.

## Test

`PacketSigner.LeavesNoSecretKeyInMemory`, `DatagramKey.LeavesNothingInMemory`.
