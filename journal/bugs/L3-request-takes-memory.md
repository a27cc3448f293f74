# L3: One small request takes any amount of memory from `run`, or from a node

Status: fixed
Found by: an independent tester of the library and outputs, who is a model.

## How it showed

A POST of 400 kB of gzipped zeros made `run` and a host grow by 512 MB each. It needed no key.

## Cause

cpp-httplib read and unpacked a body of any size before it routed the request.

## Fix

Both ports are served by `PageServer`, which never reads a body, and at most 64 kB of a request. Refusing POST would have left endless headers. See [page-server.md](../decisions/page-server.md).

## Cost

Answers are not compressed. The servers take only GET and HEAD.

## Test

`tests/cases`, case L3, and `Pages.WaitsForNoBody` and `Pages.HangsUpOnARequestWithoutEnd`.
