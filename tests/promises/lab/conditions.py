"""What is wrong with the network between the nodes, from before they start until the end.

Conditions are no faults. The judge is not told of them, so they excuse no phone.
"""

import subprocess
from dataclasses import dataclass
from pathlib import Path

from promises.lab.draws import Harm, noting, record_draws
from promises.lab.tools import compile_c, ip, nft

# How much longer a reordered packet takes.
OVERTAKEN_MS = 10.0
QUEUE_PACKETS = 30000
MILLION = 1_000_000


@dataclass(frozen=True)
class Conditions:
    # Each packet's chance, each way.
    loss: float = 0.0
    duplication: float = 0.0
    reordering: float = 0.0
    # Each way.
    delay_ms: float = 0.0
    # With its headers. A longer one vanishes and nobody is told, so 0 blocks UDP.
    longest_datagram: int | None = None
    # They spare what passes between towers, store members and collectors.
    only_for_hosts: bool = False

    def impose(self, scratch: Path, hosts: str) -> None:
        """On all that this network namespace forwards, for as long as it exists."""
        if self.loss or self.duplication or self.reordering:
            record_draws(scratch / "draws.csv")
        rules = [f"ip saddr != {hosts} ip daddr != {hosts} accept"] if self.only_for_hosts else []
        rules.append(f"{_by_chance(Harm.LOST, self.loss)} counter name lost drop")
        if self.longest_datagram is not None:
            too_long = f"meta l4proto udp meta length > {self.longest_datagram}"
            rules.append(f"{too_long} counter name blocked drop")
        rules.append(f"{_by_chance(Harm.DUPLICATED, self.duplication)} dup to ip daddr")
        if self.delay_ms or self.reordering:
            program = compile_c("delay_line", scratch)
            reorder = _detour(program, 1, self.delay_ms + OVERTAKEN_MS)
            if self.delay_ms:
                rules.append(_detour(program, 2, self.delay_ms))
            rules.append(f"{_by_chance(Harm.REORDERED, self.reordering)} {reorder}")
        between_nodes = 'iifname != "detour*" fib daddr type != local'
        nft("\n".join(f"add rule ip lab arriving {between_nodes} {rule}" for rule in rules))


PERFECT = Conditions()


def _by_chance(harm: Harm, chance: float) -> str:
    return f"numgen random mod {MILLION} < {round(chance * MILLION)} {noting(harm)}"


def _detour(delay_line: Path, mark: int, delay_ms: float) -> str:
    """Returns the statement that sends a packet through it."""
    device = f"detour{mark}"
    ip(
        f"""tuntap add dev {device} mode tun
            link set dev {device} txqueuelen {QUEUE_PACKETS} up
            route add default dev {device} table {mark}
            rule add fwmark {mark} table {mark}"""
    )
    # What comes back from it bears a node's address.
    for name in ("all", device):
        Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")
    subprocess.Popen([delay_line, device, str(round(delay_ms * 1000))])
    return f"meta mark set {mark}"
