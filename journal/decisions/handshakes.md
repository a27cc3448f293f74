# Handshakes that starve phones

## The problem

A pause of both towers for 1.15 s should change no outcome, since the feed runs 2 s ahead. With ten hosts on a core it made the run `broken`
([V300](../bugs/V300-a-short-pause-starves-receivers.md)). Every host of the first tier dialled six spare relays, and the handshakes outrank the receivers.

## What a handshake costs

These are the medians of 200 handshakes in memory, with a cluster's real keys, on one quiet core and OpenSSL 3.0.19. A busy machine takes nearly twice as long.

| Key exchange | Full: dialler, listener | Full, with a ticket | Resumed |
|---|---|---|---|
| P-384, which the test machine's settings put first | 2.75 ms, 2.69 ms | 2.59, 2.74 | 2.22, 2.62 |
| X25519, OpenSSL's own first choice | 0.67, 0.65 | 0.67, 0.86 | 0.20, 0.60 |

## The options

| Option | Finding |
|---|---|
| TLS resumption | We expected most of this. It saves a tenth, since TLS 1.3 still exchanges keys, and the listener parses the certificate out of the ticket. A spare is also a first contact, and has no ticket. Not built. |
| Resumption with no key exchange | It gives up forward secrecy. Not built. |
| [X25519, whatever the machine prefers](../patches/handshakes-x25519.patch) | A quarter of the cost, everywhere. But the order of key exchanges is the choice of whoever set the machine up, and on some machines it is a policy. Not built. |
| Keep the spares linked | Nine links a host in place of three. Each restart of a host would then cost three times the handshakes, on air. Not built. |
| [Handshakes on an idle thread](../patches/handshakes-idle-thread.patch) | It lost before: a search that is needed then waits behind the phones. |
| **Seek no spare that cannot help** | Built. |

A spare helps only if the fault lies on this host's way to the towers. A host can tell that for nothing, because it dials a silent tower anyway.
A paused tower's kernel takes the dial, and a dead one's refuses it. A cut does neither.

Only the first tier draws that conclusion, since a tower turns other hosts away when its seats are full. Its heartbeats carry the word down the tree.
The word can be wrong, as when a firewall refuses dials in the towers' name. So after a second each host still tries one spare at a time, and the hosts still
take turns at dialling the towers. A host that hears no relay at all searches as widely as before.

## What it gains

Dials between hosts, in the model of the tree, which runs the real `Uplink`. Before, every outage looked like a cut.

| Hosts | Outage | Towers cut off, as before | Paused | Dead |
|---|---|---|---|---|
| 10 | 1.15 s | 48 | 0 | 10 |
| 10 | 1.9 s or 5 s | 60 | 10 | 10 |
| 200 | 1.15 s | 48 | 0 | 167 |
| 200 | 1.9 s or 5 s | 1,200 | 200 | 200 |

A dead tower is noticed 0.4 s sooner than a silent one, so its second is over sooner.

The share of outcomes that case V300 missed, in alternating runs on two cores:

| Program | Missed, in percent |
|---|---|
| 0.7.0 | 9.0; 17.4; 1.8; 9.6 |
| With the retry of stalled cohorts | 13.2; 0; 0; 13.0 |
| With the retry, and a first version of this rule | 0; 0; 0; 0 |

The finished rule, with the retry, missed nothing in four more runs.
By itself, on top of 0.7.0, it missed 0%, 0%, 2.1% and 0%, where 0.7.0 in turn missed 42%, 12.8%, 0% and 0%. So neither change is a whole cure alone.
We did not trace that 2.1%. The first tier still shakes hands anew with both towers when they wake.

That first version waited half a beat for the towers' machines. The model showed that this still left 16 dials, so it now waits for a whole one.

## What it costs

In a true cut, the first tier begins its search one beat later, which takes 0.1 s of the lead.

## What is left

- Towers whose machines have vanished look like a cut, and set off the whole search.
- A collector's restart is no cheaper. Each host has three links to it and may follow its registry, which makes about 10 ms with P-384, and would make 2.5 ms with X25519.
  Tickets would not help there either. One connection for all of a process's links would save one handshake of the three, and tie together links whose
  silences are separate evidence.
