# L10: One connection with no keys blinds a node's metrics, and keeps the node from ending

Status: fixed
Found by: an independent tester of the library and outputs, who is a model.

## How it showed

While a stranger dripped a TLS record, 0 of 3 scrapes were answered, and the node outlived SIGTERM.

## Cause

One thread served the port, handshakes included, with a limit for each read alone.

## Fix

`PageServer` shakes hands and reads without blocking. A thread is taken only for a whole request. See [page-server.md](../decisions/page-server.md).

## Cost

One more thread in each node.

## Test

`tests/cases`, case L10.
