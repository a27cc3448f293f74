# V310: Silent connections to etcd's port shut the operator out of the store

Status: open
Found by: a model's test of 1033be44.

## How it shows

Members may open 512 files, and 400 connections that send nothing go to each one's port for etcd's clients. `report --list` and `stop` then exit 4, while `status` exits 0.
The run on air goes on unharmed. Promises: D148, and so D136 and D137.

## Cause

etcd serves that port itself. It keeps no room for callers with keys, and seems to set no time limit on a handshake. `status` passes over a store that does not answer it.

## Why it is open

[One attempt](../patches/v310-end-mute-connections.patch) has the member, which visits etcd's sockets every 2 s, end those on which no byte has passed for a second. The case then passed three times of three.
But with one byte sent on each connection, `report --list` exited 4 as before, two times of two. It also needs `pidfd_getfd`, which a container may forbid, and sets no limit of a quarter. So it was left out.

By reading, sending the operator through the members' relay would not do either. The relay dials the same port when it first needs a connection, and would wait in the same queue.

The cure is for the member to hold that port, check each caller's keys, and pass on only those that have them. Every request to etcd would take that new way, and it was not built.

## Test

Case V310, which is expected to fail.
