"""The store members' ledgers, read and written while the members are down."""

import contextlib
import sqlite3

import xxhash

from cases.harness.case import need, wait_for
from cases.harness.cluster import STORES, TWO_GROUPS, small_cluster
from cases.harness.commands import new_directory


def stopped_after_a_run():
    """A cluster whose three ledgers hold the plans of a run that nobody has collected."""
    cluster = small_cluster(1, TWO_GROUPS).start().serving()
    cluster.run("run", "--segments=4").on_air().kill()
    need(wait_for(lambda: all(len(cluster.ledger(n)) == 4 for n in STORES), 20), "too few plans")
    cluster.stop()
    return cluster


def _ledger(cluster, member):
    return contextlib.closing(sqlite3.connect(cluster.data(member) / "ledger.db"))


def value_of(cluster, member, key):
    with _ledger(cluster, member) as ledger:
        row = ledger.execute("SELECT value FROM records WHERE key = ?", [key.encode()]).fetchone()
    return row and row[0]


def _seal(key, value):
    both = xxhash.xxh3_128_intdigest(key) ^ xxhash.xxh3_128_intdigest(value)
    return int.from_bytes(both.to_bytes(16, "little")[:8], "little", signed=True)


def sealed(records):
    """A file of them. Many take a while to seal, and little time to plant from there."""
    rows = ((key.encode(), _seal(key.encode(), value), value) for key, value in records.items())
    file = new_directory()
    with contextlib.closing(sqlite3.connect(file)) as database, database:
        database.execute("CREATE TABLE records (key, seal, value)")
        database.executemany("INSERT INTO records VALUES (?, ?, ?)", rows)
    return file


def plant_sealed(cluster, member, file):
    with _ledger(cluster, member) as ledger, ledger:
        key, seal, value = ledger.execute("SELECT key, seal, value FROM records").fetchone()
        need(_seal(key, value) == seal, "the ledger seals its records in another way")
        ledger.execute("ATTACH ? AS planted", [str(file)])
        ledger.execute("REPLACE INTO main.records SELECT * FROM planted.records")


def plant(cluster, member, records):
    plant_sealed(cluster, member, sealed(records))


def change(cluster, member, statement, *values):
    with _ledger(cluster, member) as ledger, ledger:
        ledger.execute(statement, values)
