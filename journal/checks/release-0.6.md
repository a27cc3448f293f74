# Installing 0.6.0, and what earlier releases stored

Does the release work away from its checkout, and does it keep what users have? These checks ran on Debian 12, on one machine.
They are of 09d22ec, unless they name another commit.

## Installs

A fresh `git clone` of a `file://` URL was built with `make install` and `make deb`, and then deleted. The package was unpacked into a
folder. Each copy ran the command of `make run` as the user `nobody`, on four cores, with only loopback and the system's `PATH`.

| Check | The .deb, 15.7 MB | `make install` |
|---|---|---|
| Kestrel Arena, 40,000 phones for 30 segments | `kept` | `kept` |
| Causes other than `none`, of 1,200,000 | 2,817 `loss` | 2,817 `loss` |
| The multicast example builds, and its test passes | Yes | Yes |
| So does that of 5ec6ec6, unchanged, which asks for `Layercast 0.4` | Yes | Yes |

fab6cf5 gave the same. `PacketEncoder` has a new layout, so the soname is now `liblayercast.so.0.6`, and programs must be built again.

## Stored runs

`tests/compat` compares each run's verdict, export and replays with what its own release said.

| Release | Runs | Data directories, stopped and crashed |
|---|---|---|
| 0.2.0, 0131134 | 10 pass | Fetched whole |
| 0.3.0, a291424 | 7 pass | Fetched whole |
| 0.4.0, 611951c | 7 pass | Fetched whole |
| 0.5.0, 5ec6ec6 | 8 pass | Fetched whole. No test had these before. |
| 0.6.0 | 11 pass | Fetched whole |

The nodes of fab6cf5 also started on the disks of be1d936, and gave its run whole.

Those runs are known to whoever changes the code. So 5ec6ec6 stored 15 new ones: its nine examples and the five fault scenarios under
new seeds, and a rehearsal of Kestrel Arena. Every verdict, count, export row and replayed outcome is the same. Three things differ, and the
changelog names each:

- `multiply_adds`, in the replays of 12 runs, since XOR rows are solved in another order.
- The headlines of two simulations, which now count the faults and events that were not tried.
- Three intervals of one run, which ended before its events began. They are narrower, such as 99.3% in place of 83.9% at the low end.
  The changelog had said only that intervals can widen.

At fab6cf5, every JSON field of 5ec6ec6's `plan`, `sweep` and `fit` that those examples show is still there, and each example
fits a smaller budget. The only option that is gone is `node --after-failure`, which already had no effect.

## A first use of the manual

A model that had written none of the manual followed it on the real program, from be1d936 to 5437826. It tried about 100 settings, many of them past
their limits, compared the JSON with its page, and ran a cluster by hand. It found no wrong answer and no crash. Four statements were false or misled:

| The manual said | In truth |
|---|---|
| Every plan has a cap. | One with `coding.packets`, a planned event or no target has none. |
| `--set` of a `loss` replaces any other model. | It comes on top of SINR. |
| `"!none"` turns off a column's checks. | The replay still follows that column's times. |
| `--dump` writes `layer1.bin` and on. | Of renditions it writes only the highest. |

Two verdicts were more cautious than a user would expect. Both were `incomplete`, and neither was traced to its cause:

- A host got SIGTERM 3 s before `stop`. Its last five segments were `in_doubt`, and not `gone`. Without the `stop` they are `gone`.
- With five clusters on two cores, the plain cut of 4 s in `absences.toml` was `in_doubt`. 5ec6ec6 called it `cut_off` under the same load,
  in one try. Alone on two cores it was `cut_off` in both tries, and the first of those is the run that `tests/compat` keeps.

## Not checked

- `dpkg -i` on a clean system. The dependencies were only resolved by `apt-get --simulate`, on a machine that had them all. The clone's
  build also used a warm `ccache`.
- The unit under a real systemd, Debian 13, and a git URL over a network.
- `make test` on that clone, and runs of 0.2.0 to 0.4.0 other than those that the tests keep.

The installed manual links to this journal, which is not installed.
