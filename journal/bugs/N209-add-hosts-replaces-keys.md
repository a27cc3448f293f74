# N209: `add-hosts` on an older `cluster.toml` replaces a host's keys in silence

Status: open, with no case
Found by: an independent tester, a model, at 673c98f4.

It numbers new hosts from the file alone, and overwrites any keys of that name. The first key stays valid, so two machines can then run as one host.

It must tell such keys from those of an attempt that was interrupted, as `init` does with a draft file. That was not tried.
