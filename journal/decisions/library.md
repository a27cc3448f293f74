# A library whose receiver can be trusted among strangers

## The problem

Inside a rehearsal, packets reach a phone over authenticated links, and the layer's XXH3-128 in each
header only has to catch damage and bugs. On a multicast group anybody can send. A stranger who has
heard one packet knows the run, and can compute every checksum.

To see what that allows, I switched the signature check off in the finished decoder. A stranger's
segments, re-stamped with our run, came out as true layers. The same packets numbered 1,000 segments
ahead came out too, and that moves the window past the real broadcast. The fuzzer found an altered
packet that changed the result in under a second. So checksums alone give neither true bytes nor
service.

## Who may speak

Times are for 1,064 bytes on one Zen 5 core, the best of seven rounds on a busy machine.

| Option | Bytes a packet | Sign | Check | A stranger can |
|---|---|---|---|---|
| Checksums alone | 0 | | | Pass off anything |
| A shared key, BLAKE2b | 16 | 1.2 µs | 1.2 µs | Do nothing, until he asks any phone for the key |
| **Ed25519, libsodium** | 64 | 20 µs | 48 µs | Cost one check |
| Ed25519, OpenSSL 3.0 | 64 | 40 µs | 103 µs | The same |

A key that 40,000 phones hold is public, so the shared key protects nothing in the very setting that
Layercast is for. OpenSSL was already a dependency of the program, but takes twice as long.

I did not build two cheaper schemes, for reasons that need no timing:

- One signature of each layer's hash. Bytes stay true, but a single forged repair packet spoils the
  layer, and the receiver cannot tell which it was. It must also hold packets that it cannot check.
- A hash tree over a segment's packets, with its root signed. Each packet then carries the signature
  and about ten hashes, and air time matters more here than CPU.

The price is plain. A Kestrel segment takes 0.6 ms to decode without signatures, and 26 ms with them.
That is 2.6% of a core for the one phone that a real receiver is. It would be more if every packet were
checked, but a header is enough to drop one that is not needed, and dropping changes no state. So a
receiver checks about K packets of a layer, however many were sent. The simulator's phones are not
signed for, and keep their speed.

The key is also the broadcast's name: the run in each header is the first eight bytes of the public
key. An id apart from the key would let one key serve many broadcasts, but a default id would then make
replay the default too.

## Bounded memory

Once only the sender's packets are held, one number bounds memory: how many segments are kept. A limit
in bytes would have needed an order of eviction, and a default that fits both a phone and the largest
scenario. The sender knows the deadline, so it announces the window with the key.

## When to decode

A packet adds at most 1 to the rank. The decoder first tries with K packets, and after a failure waits
for as many more as the rank was short. That is never late, which a test checks against textbook
elimination for every kind of code. It forgoes the cheap local rows that a simulated phone waits for,
which does not show beside the signatures.

## Shared, not static

A static library would make every user find fmt, toml++, libsodium and whatever the core links next. The
shared one hides them, and a version script exports three classes. The core's parts are compiled once,
as position-independent code without interposition, and go into both the library and the program.

## Sizes that nobody planned for

A real encoder's layers are never quite the scenario's. A test that sends layers of random sizes and expects
them whole or refused found one hole: with `coding.packets` fixed, the planner takes the counts as given, so a
layer that had outgrown them went on air and could never be decoded. The encoder now refuses it.

## Measurements from before 0.6.0 was finished

### Speed

One Zen 5 core, for a segment of Kestrel Arena: 500 source packets in 1,030 slots, with 5% loss.

| Work | CPU |
|---|---|
| Encode and sign | 24 ms |
| Check and decode | 27 ms |
| Reject one forgery | 53 µs |

Nearly all of it is signatures. [Planning](one-search.md#figures) a segment adds about a millisecond, unless
its sizes need a certificate, which adds up to about 220 ms of CPU for the examples. The table's figures are from the target `library_bench`, on a busy machine:
`build/bench/library_bench examples/kestrel-arena.toml --set budget=1030`.
