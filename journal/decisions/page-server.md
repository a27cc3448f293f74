# Serving pages to strangers

## The problem

The metrics port and the live view used cpp-httplib 0.11. Independent testers showed five faults in them, none of which needed a key:

| Bug | What the library does |
|---|---|
| [L3](../bugs/L3-request-takes-memory.md) | Reads and unpacks a body of any size: 512 MB for 400 kB |
| [L2](../bugs/L2-slow-client-holds-run.md), [L10](../bugs/L10-stranger-blinds-metrics.md) | Gives a connection a thread, limits only each read, and waits for that thread at the end |
| [X4](../bugs/X4-silent-connections.md) | Queues accepted connections without limit |
| [L8](../bugs/L8-watching-costs-cpu.md) | Compresses at Brotli's slowest setting |

They are one kind: nothing bounds the size, the time or the number of what a caller sends.

## The options

Only the last was built. The others were judged by reading.

| Option | For | Against |
|---|---|---|
| Keep the library, refuse POST before routing, and cap its queue | Ten lines | Headers stay unbounded. A handshake still holds a thread, and the method that owns the socket is private. |
| Keep its parser behind a stream of our own | A known parser | The protected call differs between Debian 12 and 13. |
| libmicrohttpd | Limits on memory and connections | Its time limit is for silence alone, and it brings a second TLS library. |
| Asio, which the links use already | Every limit is ours, and nothing blocks | We read a request line and one header ourselves. |

Both servers only ever answer GET, one request to a connection, so that parser is a dozen lines. The store's client keeps cpp-httplib.

## The limits

A full server pushes out the oldest caller of the address that has the most, unless it is being answered. Refusing the newcomer would let 64 silent connections shut
Prometheus out. A flood that opens 64 connections within one handshake, from as many addresses or from Prometheus's own, can still do that, for as long as it lasts. It takes nothing else from the node.

After the change the same request takes 0 MB, and 3 of 3 scrapes are answered beside the stranger.
