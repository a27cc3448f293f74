# Adding hosts to a running cluster

## The problem

`init` threw the authority's key away, so one more host took new keys and a restart for every node. Users had to guess the largest pool that they would ever need,
and each host that was not there cost every run a wait and `--min-hosts`.

## The options

| Option | Judgement |
|---|---|
| Keys for 20,000 hosts at `init` | 40,000 files, and the layout must still say how many are meant. |
| Nodes read `cluster.toml` again | A new file on every machine. The layout would also change under every part that holds a pointer into it. |
| A list of hosts in the store | Hosts cannot read the store, and a collector would need it before it took a report. |
| **Keep the key, and accept any certified host** | Built. The certificate already proves all that the list did. |

The key lies in `keys/authority/`, beside every node's key. Whoever could read that directory could already be any node.

## How it works

- An added host belongs to the pool, so it tells the registry where it is. A node makes an entry for such a host when its certificate or the registry first names it.
  Names that users type are still checked against the file.
- A run's tree goes by the run's number of hosts, so nodes with an old file agree with the rest. A host that was added after the run began comes after them all, and has no phones.
- A node whose file lacks hosts is refused only if one of those has a listed address, which it could not learn.
- A collector bounds the hosts that may be named on its roll ([T922](../bugs/T922-a-host-floods-the-roll.md)). Our first version allowed all 20,000, and that guard's test failed.
  The bound now grows only with hosts that have said where they are.

## What is left

A cluster that was made by 0.7.0 or earlier has no such key, and needs new keys once. A running node does not check its limit on open files again, though it has raised it as far as it may.
