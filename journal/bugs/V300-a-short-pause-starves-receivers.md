# V300: With ten hosts to a core, a short pause of both towers costs outcomes

Status: fixed
Found by: a model's test of 1033be44.

## How it showed

Ten hosts shared a core, with half of the advised crowd and a margin of 150 ms. Both towers were paused for 1.15 s, twice in 20 s.
That should change no outcome, but thousands were `missed` and the run was `broken`. It did not show with five hosts to a core, nor with 16 on two.

## Cause

After 0.4 s of silence every host is adrift, and dials spare relays that have no feed either. Their TLS handshakes outrank the receivers.
We timed the calls into OpenSSL 3.0.19 on the hosts' core, over two pauses each:

| Key exchange | Handshakes in a pause | CPU at each end | CPU in a pause |
|---|---|---|---|
| P-384 | 46 and 60 among hosts, and 20 more | 4.7 ms | 0.57 and 0.67 s |
| X25519 | 48 among hosts, and 20 more | 1.3 ms | 0.13 and 0.16 s |

Layercast leaves the key exchange to the machine. OpenSSL's default is X25519, but the test machine's `openssl.cnf` puts P-384 first.
At each end, parsing the certificate takes 0.4 ms and checking it 0.2 ms.

## Fix

Hosts seek no spares while the towers themselves are down. [The decision](../decisions/handshakes.md) has the rule and its figures.

## What was tried before

Each figure is the share of one run's outcomes that was missed, in percent. The runs alternated, on two vCPUs of a busy machine.
Those with a star missed far from the pauses too, so they overstate the harm. A sixth run of the first three was refused for lack of free CPU.

| Option | Missed | Why it is not built |
|---|---|---|
| 1033be44 | 1.0; 25\*; 2.7; 13; 46\* | |
| [Two more spares every 0.4 s](../patches/handshakes-fewer-spares.patch), not six at once | 1.7; 9.5; 27\*; 5.7; 1.5 | It is no cure, and slows a search that is needed. |
| [X25519 first](../patches/handshakes-x25519.patch) | 13; 3.4\*; 0; 0; 0 | It is no full cure: the run that was timed missed 3% too. It helps only by overruling a machine that prefers a stronger exchange. |
| [Handshakes on an idle thread](../patches/handshakes-idle-thread.patch) | 0; 0; 15\*; 0.01; 0; 8.1\* | Receivers can then hold up the link to a tower. Its one run of the case had 160 outcomes `feed` and 160 `off_air`, beside 1,307 `missed`. |

None went through the fault schedules.

## Test

`tests/cases`, case V300. A fast machine, or one with OpenSSL's default settings, may not show the bug.
`TreeModel.TowersThatAreDownSetOffNoSearchAtFirstAndThenANarrowOne` counts the dials on any machine.
