"""Faults, and the CSV file that logs them: `node,kind,start,end[,peers]`."""

import csv
import enum
import math
from dataclasses import dataclass, replace
from pathlib import Path


class Kind(enum.StrEnum):
    KILL = "kill"  # SIGKILL. The node starts again at the end.
    FLIP = "flip"  # A kill, and one wrong bit in the header or the schema of each database.
    POWER = "power"  # A kill that also loses unsynced writes.
    WIPE = "wipe"  # A kill, and an empty disk.
    NOTICE = "notice"  # SIGTERM, and an empty disk once the node has ended.
    REWIND = "rewind"  # A kill, and an old copy of the disk.
    PAUSE = "pause"  # SIGSTOP.
    CUT = "cut"  # No packet passes between the node and its peers.
    MUTE = "mute"  # A one-way cut: what the node sends is lost.
    DEAF = "deaf"  # A one-way cut: what is sent to the node is lost.
    FULL = "full"  # The disk has no room.
    STALL = "stall"  # The disk's syncs hang.
    SLOW = "slow"  # Each of them takes a good part of a second.
    COLD = "cold"  # So does the first read of each file of the video.
    STARVE = "starve"  # The host or its receivers get next to no CPU.
    CLOCK = "clock"  # The wall clock is stepped.
    STRANGER = "stranger"  # Somebody with another cluster's keys knocks, and forges datagrams.
    NO_UDP = "no_udp"  # No datagram passes to or from the node.


DISK_LOSSES = frozenset({Kind.WIPE, Kind.NOTICE, Kind.REWIND, Kind.FLIP})
KILLS = DISK_LOSSES | {Kind.KILL, Kind.POWER}
CUTS = frozenset({Kind.CUT, Kind.MUTE, Kind.DEAF})
HELD_UP = frozenset({Kind.STALL, Kind.SLOW, Kind.COLD})
HARMLESS = frozenset({Kind.CLOCK, Kind.STRANGER, Kind.NO_UDP})
# As a fault's target. No promise depends on it, so nothing that befalls it excuses anything.
OPERATOR = "operator"
# As the target of a pause: every node, the operator and the recorder stood still together.
MACHINE = "machine"

Span = tuple[float, float]


@dataclass(frozen=True)
class Fault:
    # Such as "tower-1". "host-3/0" is that host's first receiver, "host-3/*" all of its
    # receivers, and "host-3/host" its own process without them.
    target: str
    kind: Kind
    start: float
    end: float
    # For a cut: the nodes or roles on the other side. Empty for all.
    peers: tuple[str, ...] = ()

    @property
    def span(self) -> Span:
        return self.start, self.end

    @property
    def node(self) -> str:
        return self.target.partition("/")[0]

    @property
    def part(self) -> str:
        return self.target.partition("/")[2]

    @property
    def role(self) -> str:
        return role_of(self.node)

    @property
    def receiver(self) -> int | None:
        return int(self.part) if self.part.isdigit() else None

    @property
    def spares_the_node(self) -> bool:
        """Whether it strikes receivers alone."""
        return self.part not in ("", "host")

    def cuts_from(self, other: str) -> bool:
        """Whether this cut lies between its node and `other`, a node or a whole role."""
        return not self.peers or other in self.peers or role_of(other) in self.peers

    def shifted(self, seconds: float) -> "Fault":
        return replace(self, start=self.start + seconds, end=self.end + seconds)

    def __str__(self) -> str:
        return f"{self.kind} {self.target} from {self.start:.2f} s to {self.end:.2f} s"


def role_of(node: str) -> str:
    return node.partition("-")[0]


def index_of(node: str) -> int:
    """From 0, as the product counts inside."""
    return int(node.partition("-")[2]) - 1


def read_faults(path: Path) -> list[Fault]:
    """An empty end means that the fault never ended."""
    with path.open(newline="") as file:
        return [
            Fault(
                row["node"],
                Kind(row["kind"]),
                float(row["start"]),
                float(row["end"] or math.inf),
                tuple((row.get("peers") or "").split()),
            )
            for row in csv.DictReader(file)
        ]


def write_faults(path: Path, faults: list[Fault]) -> None:
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["node", "kind", "start", "end", "peers"])
        for fault in sorted(faults, key=lambda fault: fault.start):
            times = f"{fault.start:.4f}", f"{fault.end:.4f}"
            writer.writerow([fault.target, fault.kind, *times, " ".join(fault.peers)])
