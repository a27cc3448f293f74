"""A node's data directory, and what can befall it."""

import contextlib
import errno
import os
import shutil
import sqlite3
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from promises.faults import Kind

# These need a file system of the node's own: one whose size can change, and that never uses an
# inode number twice.
NEED_OWN_FILE_SYSTEM = frozenset({Kind.FULL, Kind.POWER, Kind.STALL, Kind.SLOW})
NEED_SHIM = (NEED_OWN_FILE_SYSTEM - {Kind.FULL}) | {Kind.COLD}
ROOMY = "16g"
PAGE = bytes(4096)


@dataclass(frozen=True)
class Flip:
    """A bit of an SQLite file, so many bytes past the first `mark`."""

    mark: bytes
    offset: int
    mask: int


FLIPS = (
    Flip(b"SQLite", 63, 0x04),  # The product's own format number, which then looks newer.
    Flip(b"CREATE TABLE ", 13, 0x01),  # A table's name.
    Flip(b"SQLite", 18, 0x04),  # SQLite takes it for a file that it may only read.
    Flip(b" BLOB", -1, 0x01),  # A column's name.
)


class Disk:
    """All but `full` and `held_up` need the node to be dead or stopped."""

    def __init__(self, home: Path, kinds: set[Kind], shim: Path) -> None:
        """`kinds` are the faults that the node will meet."""
        self._home = home
        self._volume = home / "disk"
        self._synced = home / "synced"
        self._old_copy = home / "old-copy"
        self._will_rewind = Kind.REWIND in kinds
        self.data = self._volume / "data"
        self.environment: dict[str, str] = {}
        self._volume.mkdir(parents=True)
        self._synced.mkdir()
        if kinds & NEED_OWN_FILE_SYSTEM:
            self._mount(f"size={ROOMY}", "-t", "tmpfs", "disk")
        if kinds & NEED_SHIM:
            self.environment = {"LD_PRELOAD": str(shim), "DISK_SHIM": str(home)}
        self.data.mkdir(mode=0o700)

    def used_bytes(self) -> int:
        total = 0
        for file in self._files():
            with contextlib.suppress(FileNotFoundError):
                total += file.stat().st_size
        return total

    def keep_old_copy(self) -> None:
        """What the next rewind goes back to."""
        if self._will_rewind:
            shutil.rmtree(self._old_copy, ignore_errors=True)
            subprocess.run(["cp", "-a", "--sparse=always", self.data, self._old_copy], check=True)

    def rewind(self) -> None:
        self.wipe()
        shutil.copytree(self._old_copy, self.data, dirs_exist_ok=True)
        if self.environment:
            for file in self._files():
                shutil.copyfile(file, self._synced_copy(file))

    def wipe(self) -> None:
        shutil.rmtree(self.data)
        self.data.mkdir(mode=0o700)

    def flip(self, flip: Flip) -> None:
        for file in self.data.glob("*.db"):
            # The log would otherwise hide the page behind a newer copy.
            with contextlib.closing(sqlite3.connect(file)) as database:
                database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            content = bytearray(file.read_bytes())
            content[content.index(flip.mark) + flip.offset] ^= flip.mask
            file.write_bytes(content)

    def discard_scratch(self) -> None:
        """etcd's files take 120 MB on each member, and the ledger holds all that they do."""
        for scratch in list(self._home.rglob("etcd-scratch")):
            shutil.rmtree(scratch)

    def lose_unsynced_writes(self) -> None:
        for file in self._files():
            synced = self._synced_copy(file)
            file.write_bytes(synced.read_bytes() if synced.exists() else b"")

    @contextlib.contextmanager
    def full(self) -> Iterator[None]:
        ballast = self._volume / "ballast"
        with ballast.open("wb", buffering=0) as file:
            self._mount(f"remount,size={shutil.disk_usage(self._volume).used + 2**22}")
            try:
                while True:
                    file.write(PAGE)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
        yield
        self._mount(f"remount,size={ROOMY}")
        ballast.unlink()

    @contextlib.contextmanager
    def held_up(self, kind: Kind) -> Iterator[None]:
        """Stalled, slow or cold."""
        flag = self._home / kind
        flag.touch()
        yield
        flag.unlink()

    def _files(self) -> list[Path]:
        return [Path(top, name) for top, _, names in os.walk(self.data) for name in names]

    def _synced_copy(self, file: Path) -> Path:
        return self._synced / str(file.stat().st_ino)

    def _mount(self, options: str, *source: str) -> None:
        # The options in force name the owner as the outer namespace knows it, so they are left out.
        command = ["mount", "--options-mode=ignore", "-o", options, *source, str(self._volume)]
        subprocess.run(command, check=True)
