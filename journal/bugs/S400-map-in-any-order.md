# S400: One feed message had several encodings, so its fuzzer could fail by chance

Status: fixed
Found by: the fuzzer of feed messages, on a corpus that had grown over several runs.

## How it showed

The round trip gave other bytes. No node was harmed, since all of them parse to the same message. But CI failed whenever the fuzzer's ten seconds reached such an input.

## Cause

A time answer's earlier runs were a `map`, and Protocol Buffers writes a map in any order. No other message had one.

## Fix

They are a repeated field, with the same bytes on the wire. All 19 fuzzers then passed 70 s with new seeds.

## Test

`tests/fuzz/seeds/feed_message/three-earlier-runs`, which fails the earlier code.

## Fuzzers stop by a count

This was the second fuzzer to fail by chance, after J360. They stopped by time, so a faster machine tried inputs that no other had.
In CI each now tries a fixed number, which is what it had reached in its ten seconds, rounded up. `.ci/fuzz NAME SECONDS 0` still explores.
