# Nodes that say where they are

## The problem

Every node read the addresses once, from `cluster.toml`. A tower or collector at a new IP address was of no use until the others had
restarted, and a member was refused, because its address is in its certificate. Rented hosts have no address until they exist.

## Who knows the addresses

| Option | Against |
|---|---|
| Every node watches its `cluster.toml` | Somebody must edit a thousand copies during a fault. |
| Keep them in the store | Members must find each other before there is a store, and hosts may not read it. |
| Put them in the run's settings | Those never change, and `status` has no run. |
| Names in DNS | It works, and still does. Few rented machines have names that follow a role. |
| **A registry in each member's and collector's memory** | One more idle link for each host and tower, and 30 among the six. |

A link that opened only while a node misses somebody would spare the idle ones. But a collector's death would then cost a thousand handshakes
at the worst moment.

Every follower hears of every host of a pool, at about 25 bytes each: 25 MB in all for 1,000 hosts, and too much for 20,000. Listed hosts cost nothing.

## Which of two addresses is newer

Clocks need not agree, and a replacement has an empty disk, so the node cannot number its own moves. The registry that hears it does. If
a stale entry with a higher number turns up, the node hears that too, and says again where it is. Two running processes of one name
therefore take turns, once a second.

Each copy of a `Node` shares one cell with its latest address, and each attempt of a dial reads it. So no role knows that addresses change.

A follower tries one more registry every 200 ms, and gives one whose machine has answered 700 ms. At first that time ran from
the latest connection. A collector under a scenario's `cut` takes connections and drops them, so it held its followers for ever. The test of
a stale registry found that.

## A node's own address

A listed IP address that the machine lacks means a move, or a NAT. Waiting to see whether anybody calls would take seconds, and a leaf host
gets no calls. Instead the registry says where the link comes from. If that is the machine's own address, no NAT lies between, and it is the one to give.

## A member's certificate

etcd checks a peer's address against its certificate, and has no flag to check a name instead. The authority's key is never stored.

| Option | Against |
|---|---|
| Keep the authority's key with the operator | A step by hand, and a key that can make any other. |
| A second authority, whose key the members share | Existing keys lack it. |
| Lead etcd's links through a proxy in the member | A paused member would stop an etcd that may still vote. |
| **Each member's own key vouches for its addresses** | The others must have heard it once before their etcd starts, to know that key. |

A trust anchor is only a name and a public key, so the others make one from the certificate that they see on its link. A dead identity is now found by its name, and not
by its address.

## The rules in detail, as of 0.6.0

### Move a node

Stop the node if it still runs, and start it on the new machine with the same files. That works for every role, also during a run, and
no other node restarts. Each node tells the members and collectors where it is, and they tell the rest.

| Its address in `cluster.toml` | It says that it is at |
|---|---|
| None, or an IP address that its machine lacks | The address that the others see it call from. A listed node behind a NAT keeps the listed one. |
| A name, or an IP address of its machine | That one. Point the name at the new machine, edit that machine's file, or give `node --address`. |

A node or command that starts must find one member or collector where its own `cluster.toml` says. So update the copies before the
last of those six moves. Adding a host beyond those that `init` made takes new keys, so make the pool as large as it may ever be, and use `--min-hosts`.

## Later rules, as of 6444f18c

- The collectors' logs show two nodes of one name as a move every second. Of two store members of one name, the one that votes stays. The other logs `standing aside`,
  and takes over if that one falls silent.
- A host of a pool takes the first five ports that are free after those of the nodes listed at its address.
- Callers without keys get at most a quarter of a node's open files, and the metrics port holds 64 connections. A node takes each message only from the kinds of node that may send it.
