# Ledgers that are damaged, or disagree

## Damage or a newer format

In 11 of 47 flips of a bit in a ledger's header or schema, its member exited at every start. A rebuild needs all three
members, so the store stayed down. Only SQLite's "corrupt" and "not a database" counted as damage. A flip can also give
a higher format number, a header that forbids writing, or an unknown column.

`Database` now compares the file's tables with those that it would create, and takes a statement that does not fit for
damage. A ledger also passes `integrity_check`, and holds its generation twice.

The format number has no checksum. The options:

| A higher number is damage if | Why not, or why |
|---|---|
| `node.json` has today's format | Run directories and operators' files have no such label |
| The tables are today's | A later release may change only what a blob means |
| **The tables are today's, and the number is one bit away or absurd** | Chosen. Later formats must skip such numbers, or change a table. |

Several flipped bits in that number can still pass for a newer format. The member then refuses the file and names it.

Once, I flipped each bit of the header, the schema, and every page's first 20 and last 100 bytes. Each time the ledger
was whole or set aside, 3,154 times the latter. The test keeps the header and a fifth of the schema.

## Two ledgers of one generation

[The design](store-ledgers.md) assumed that they agree. But a generation's number comes from the wall clock or from the
last one, so wiped disks and a clock that was set back can give two generations one number. The lower index then won,
even against the two others.

| Option | Why not, or why |
|---|---|
| Make the numbers unique | It would not say which is later |
| Refuse to open the store | One key would stop every later run |
| **A second round of turns, only where values differ** | Chosen. Each ledger adds its generation and a hash. Two outvote one. |

A tie gets a marker in place of a plan, because an absent key would take a second one. Every ledger is then made equal
to etcd, which would destroy both values, so each is first kept under `unsettled/`.

## The last plan of a crashed 0.2.0

The upgrade had etcd read the old files as a cluster of one, which drops entries whose commit the disk has not seen. I
had taken that for rare. In the fixture all three logs end in two such entries, for the last plan: etcd writes a commit
down only with the next entry. The plan survived only if etcd had written its database since.

Refusing after a crash would have removed code. But it would have refused nearly every crashed member, and needs the
old release at hand. Instead the copy's log gets one more record, which marks all of it as committed. That takes the
log's framing and checksum, and none of its requests. An entry that was overruled loses by its term, as those of an
orderly stop do. With the fixture's database removed, 0.3.0 fails to give the run back whole, and this does.
