# C16: A distant host cannot catch up with a fast stream

Status: fixed
Found by: an independent tester of the cluster, who is a model.

## How it showed

On a stream of 13 MB/s, with hosts 40 ms away, a host was cut off for 1.2 s and later restarted. Its phones were present
and lacked slots in four segments, which is a false `broken`. At 0.8 MB/s nothing was lost.

## Cause

A host asked each candidate for 200 kB, and waited for the answer. Three candidates and a round trip of 80 ms give about
9 MB/s whatever the link carries, which is slower than the air.

## Fix

The portion grows with the stream and the distance. The candidates that hold any of the holes share three times the stream's
worth of a round trip, so a lone one suffices too. A link's round trip is its quickest answer: the latest would grow with
the queue that the fetch itself makes, and feed on itself. Usual streams in a data centre still get 200 kB.

Two rivals were compared on paper alone. Several small requests under way need a timer to pace them, or they arrive
together all the same. TCP would pace a large fetch, but [lead.md](../decisions/lead.md) found it too slow on a lossy link.

## Cost

A distant fetch is a larger burst of datagrams, 1 MB in the case. What a small socket buffer drops is asked for again, and
then comes by TCP. We ran it only where buffers may have 4 MB.

## Test

`tests/cases`, case C16, and `Uplink.AsksDistantHoldersTogetherForThreeTimesTheStream`.

The case failed in a full run of the tests, on its two cores. Its nodes, the delay line and the recorder need about 2.1 cores, and
had filled both. It now gets six, with the same faults, stream and demand. On fewer, its stream is slower by a third and its hosts 60 ms away, which keeps the bytes in a round trip.

| Cores for each | Side by side | Failed at 5ec6ec6 | Failed at 23424b7 |
|---|---|---|---|
| 2 | 16 | 8 of 8 | 8 of 8 |
| 2 | 4 | 1 of 2 | 0 of 2 |
| 6 | 5 | Not run | 0 of 10 |
