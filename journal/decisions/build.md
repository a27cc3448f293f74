# A build and a CI that fit two cores

The whole CI has to pass within 90 minutes on two cores, and compiles the tree three times: for
release, under ASan and UBSan, and under TSan. The figures are CPU time on a shared, loaded machine.

## clang-tidy

The first full pass took 43 CPU minutes, more than any of the builds. I expected the headers to be
the cost. They were not: on three sample files, parsing took 1 to 2 s, the matching checks 4 to 6 s
more, and the static analyzer 5 to 15 s more. Three changes brought it to 23 minutes, with every file
still checked:

- The analyzer gets a tenth of its usual budget of paths, and skips the tests.
- `bugprone-reserved-identifier` went, the dearest matcher by a factor of two.
- `bugprone-stringview-nullptr` went, the third dearest.

## One build for sanitizers and fuzzers

libFuzzer needs clang, and a fourth build would cost about as much as the others. So the sanitizer
builds use clang, and the ASan one carries edge counters, without the tracing of comparisons. Seeds
in `tests/fuzz/seeds/` make up for the magic numbers that the fuzzers can then not guess.

A second compiler paid for itself at once. Under clang 14, large GF(256) products came out wrong
with no sanitizer report. Keeping the broadcast operand of `vgf2p8affineqb` in a register cured it.
The phones reported those layers as `failed`, as they should.

| Stage | CPU minutes |
|---|---|
| Lint | 24 |
| ASan and UBSan, build and tests | 18 |
| Fuzzers, 10 s each | 2 |
| TSan, build and tests | 10 |
| Release build | 11 |

## etcd in the package

Depending on Debian's `etcd-server` would start a system service on every machine that installs
Layercast. The package carries Debian's binary in `libexec/layercast/` instead. That is 21 of its
28 MB, and fixes the version whose files the store reads. The price is that a fix to etcd needs a new
package.

## Proving that the core stands alone

An option that leaves the other parts out proves little on a machine that has Asio and SQLite in
`/usr/include`. The aarch64 build has a sysroot with only the core's packages, so one build shows both
that the core is portable and that it needs nothing else. The sysroot comes from apt with package lists
of its own: `dpkg --add-architecture` would have changed the machine for good.

The core needed no change for aarch64. One test did, because a death test starts its program anew, and
QEMU's user mode cannot. Plans, datagrams and outcomes are compared between the two builds on each run.
Pinned digests would have had to change with every improvement of the planner.

Purity is checked on the archives' undefined symbols, not by searching the source, so a clock that comes
in through a header is caught too.

## Lintian

The first package with the library had five errors and six warnings. CPack writes maintainer scripts that
call `ldconfig` whenever a package has a shared library, and 3.25 has no switch for that, so the package is
repacked with the trigger alone. Four warnings are overridden, each with its reason in
`packaging/debian/lintian-overrides`. Two of those would go if the library and its headers were packages
of their own, at the price of three files to install.

## What CI costs with all that

CPU time on 20 cores that were shared and overloaded, which inflates it.

| Stage | Commit | CPU minutes |
|---|---|---|
| Lint | `e64dc01` | 31 |
| ASan and UBSan, build and tests | `e64dc01` | 33 |
| Fuzzers | `33c6a61` | 3 |
| TSan, build and tests | `33c6a61` | 11 |
| aarch64, build, tests and comparison | `16e5154` | 24 |

The planner's tests were 18 of the 24 minutes under QEMU, and that was before its audit on random scenarios,
of which one case takes over 20 CPU minutes under ASan. So the audit is never emulated, and a
machine with fewer than 8 cores emulates none of the planner's tests. The whole was not timed again on two cores.

Under ASan at `a291424`, six of the audit's twelve cases take 157 CPU seconds together, and each of the others 160 or
more. At `fb14195` the audit has 74 cases, of which at least eleven take over 100 s each on a shared machine. So the
sanitizers run 16 quick ones, with some of each kind.

## Stages side by side

By 0.5.0 the checks took about 48 minutes one after another, as estimated from their separate runs on a busy machine of 32 cores. Most of that was
waiting: under emulation one planner test took 593 s, while the others had long ended. So the linters, the fuzzers and the build for
aarch64 run at idle priority beside the rest, and every stage runs even if another has failed.

We first started both sanitizers together as well, and tried that on a machine with a load of over 70. Two of the towers' tests failed under
ThreadSanitizer. One had found a bug, [B70](../bugs/B70-first-hindrance-hides-the-worst.md). In the other, a host never heard some slots that the tower had
aired. We think that it was starved until they were too old to fetch, but did not prove it. The sanitizers' tests run in real time, so they now take turns.
