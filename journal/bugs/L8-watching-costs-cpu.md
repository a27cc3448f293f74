# L8: A browser that watches the live page costs a fifth of a core, not a twentieth

Status: fixed
Found by: an independent tester of the library and outputs, who is a model.

## How it showed

One watcher with a browser's `Accept-Encoding` cost `run` 18% to 23% of a core, and 5% without.

## Cause

Debian's cpp-httplib packs each answer with Brotli at its slowest setting.

## Fix

`PageServer` does not compress. See [page-server.md](../decisions/page-server.md).

## Cost

More bytes through a tunnel.

## Test

`tests/cases`, case L8.

It checks the answers' headers, and counts polls and judgements. [steady-tests.md](../decisions/steady-tests.md) says why it no longer measures CPU time.
