"""The store members' ledgers, read and written while the members are down."""

import contextlib
import os
import shutil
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


def _check_seal(ledger):
    key, seal, value = ledger.execute("SELECT key, seal, value FROM records").fetchone()
    need(_seal(key, value) == seal, "the ledger seals its records in another way")


def plant_sealed(cluster, member, file):
    with _ledger(cluster, member) as ledger, ledger:
        _check_seal(ledger)
        ledger.execute("ATTACH ? AS planted", [str(file)])
        ledger.execute("REPLACE INTO main.records SELECT * FROM planted.records")


def planted_in_advance(cluster, members, file):
    """Does the slow part of `plant_sealed` while they run. Returns a function for the rest, which
    needs them down. Their ledgers then hold the same as after `plant_sealed`.
    """
    model = new_directory()
    with contextlib.closing(sqlite3.connect(model)) as database:
        with _ledger(cluster, members[0]) as ledger:
            ledger.backup(database)
        _check_seal(database)
        with database:
            database.execute("ATTACH ? AS planted", [str(file)])
            database.execute("DELETE FROM generation")
            database.execute("DELETE FROM main.records")
            database.execute("INSERT INTO main.records SELECT * FROM planted.records")
    copies = {member: shutil.copy(model, new_directory()) for member in members}
    for copy in copies.values():
        with open(copy, "rb") as written:
            os.fsync(written.fileno())

    def put_in_place():
        for member, copy in copies.items():
            old = cluster.data(member) / "ledger.db"
            with contextlib.closing(sqlite3.connect(copy)) as database, database:
                database.execute("ATTACH ? AS old", [str(old)])
                database.execute("INSERT INTO main.generation SELECT * FROM old.generation")
                database.execute("INSERT OR IGNORE INTO main.records SELECT * FROM old.records")
            for file_of_old in old.parent.glob("ledger.db-*"):
                file_of_old.unlink()
            os.replace(copy, old)

    return put_in_place


def plant(cluster, member, records):
    plant_sealed(cluster, member, sealed(records))


def change(cluster, member, statement, *values):
    with _ledger(cluster, member) as ledger, ledger:
        ledger.execute(statement, values)
