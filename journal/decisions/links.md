# Links between nodes: Asio and OpenSSL, not gRPC

## The problem

We first meant to use gRPC for the feed, the reports and mutual TLS. Two goals made us doubt
it. A local `run` may cost only 20% more CPU than `simulate`, and once the arena decodes on about
one core, that leaves about 0.15 cores for everything else. And a one-core relay has to send eight
21 Mbit/s streams and still serve its own 40 receivers.

We chose before we measured, on a second ground: gRPC calls back on its own threads, so every role
would have needed locks, and Debian's build is not instrumented for ThreadSanitizer. The
measurement came a quarter of an hour later, when the choice was still cheap to undo.

## Options

One process sends 54 kB every 20 ms, which is Kestrel Arena's feed, to 1 or 8 listeners over mutual
TLS on loopback. Share of one core of an Emerald Rapids Xeon, three runs of 10 s each:

| | Sender, 1 stream | Listener | Sender, 8 streams | 8 listeners |
|---|---|---|---|---|
| gRPC 1.51, server streaming, synchronous API | 1.4, 1.4, 1.6% | 1.1, 1.1, 1.2% | 7.0, 7.6, 8.2% | 10.3, 11.4, 12.2% |
| Asio and OpenSSL, length-prefixed frames | 1.0, 1.0, 1.0% | 0.6, 0.6, 0.7% | 2.6, 2.7, 3.4% | 1.8, 2.4, 2.6% |

The program is in `links-grpc.patch`. It is not quite fair to gRPC: its synchronous API takes a
thread and a wake-up for each stream, and we did not try the asynchronous one. The "8 listeners"
column flatters ours, since one thread serves them all, which real hosts on separate machines
cannot do.

## Choice

Asio and OpenSSL. A relay pays about a third as much, and a role is plain single-threaded code. We
had guessed that gRPC would be five times dearer on one stream; it is 1.6 times, and would have
fitted the local budget.

The price is about 450 lines of our own in `src/net`: framing, keep-alives and redialling. Messages
are still Protocol Buffers, and etcd is reached through its JSON gateway.

## Details that mattered

- Silence is counted in ticks of the loop, not in time. A process that comes back from a pause reads
  its sockets before it blames anybody.
- A Protocol Buffers message with only default values is zero bytes long, the same as a keep-alive.
  It has its own length code, so that no role has to remember this.
- TLS is always on, on loopback too. One code path is tested everywhere, and another user of the
  machine cannot join a run.

## Versions, and keys that wear out

A version in the first message would have told a 0.2.0 node nothing: it closes a link for an unknown
service in silence, just as one that is not serving yet. As the TLS application protocol it is checked
for every service at once, and an old node gives itself away by choosing none. The handshake is allowed to
finish, so that the message can name the node.

AES-GCM is good for 2^24.5 records, which a feed link reached in about 41 hours. Closing links before that
would have been simplest, but a reconnection every day or two is a path that no test or match ever takes.
Keys change every 4,096 records instead: by TLS's own update, and for datagrams by deriving the key from
the datagram's number, which needs no message and survives reordering.

## The rules in detail, as of 0.6.0

### Ports and keys

A node uses up to five TCP ports in a row, from 7400 or `init --port`. If only some nodes are on loopback, the others' ports
begin after theirs. A host of a pool takes the first five that are free after those of all other nodes, such as 7405 to 7409. Towers and hosts also use the
first for UDP. Where that is blocked the feed takes TCP, which [needs a clean network](datagrams.md#datagrams).

| Port | Serves | Needs to be open to |
|---|---|---|
| 7400 | Feed, reports, status, addresses, and the store's ledgers | Nodes and the operator |
| 7400, UDP | The feed's stream, and receipts for it | Hosts |
| 7401 | The supervisor | The operator |
| 7402 | Prometheus metrics, at `/metrics` | Your Prometheus |
| 7403, 7404 | etcd's clients and peers | Towers, store members and the operator |

Every port demands a certificate from `init`, and a node takes each kind of message only from the
roles that may send it. The one exception is the metrics of a node at a loopback address, which are
plain HTTP. Such a node listens on that address alone; any other listens on every interface. A name may stand for
IPv4 or IPv6 addresses. A node dials the last ones that it learnt, and asks the name server again on the side.

```sh
curl --cacert arena/authority.pem --cert arena/keys/operator/certificate.pem \
  --key arena/keys/operator/private-key.pem https://t1:7402/metrics
```

A certificate has the node's name, and the address that `init` knew. For a node elsewhere, ask for the name, as with
`--connect-to host-17::10.0.3.7: https://host-17:7407/metrics`. `status --json` lists the addresses and ports.

Strangers can take little. The metrics port reads no body and at most 64 kB of a request, gives a caller 10 s to ask, and
holds 64 connections. On the other ports of a node's own, callers that have not shown keys get a quarter of its open files.

A link takes new session keys after every 4,096 TLS records or datagrams, so it may stay open for ever.
The cluster's keys cannot be revoked one by one. If one leaks, run `init`
again and give the nodes empty data directories.

A node needs a limit on open files of 256 more than the cluster has nodes. A collector needs three more for each node, and the
operator two. Clocks need not agree.
