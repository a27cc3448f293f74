"""Builds and runs the peer: ISA-L decoding the dense systematic code."""

import re
import shutil
import subprocess
import sys
import threading
from dataclasses import dataclass
from pathlib import Path

SOURCE = Path(__file__).parent / "peer" / "isal_peer.cpp"
COMPILING = threading.Lock()


@dataclass(frozen=True)
class Peer:
    name: str
    directory: Path
    flags: tuple[str, ...] = ()

    def program(self, packet_bytes: int) -> Path:
        path = self.directory / f"peer-{re.sub(r'[^A-Za-z0-9]+', '-', self.name)}-{packet_bytes}"
        compiler = ["g++", "-O3", "-march=native", "-std=c++17", "-o", str(path), str(SOURCE)]
        flags = [f"-DPACKET_BYTES={packet_bytes}", *self.flags, "-lisal"]
        with COMPILING:
            if not path.exists():
                subprocess.run(compiler + flags, check=True)
        return path

    def microseconds(
        self, layers: list[int], loss: float, packet_bytes: int = 1000, runs: int = 1001
    ) -> list[float]:
        """The median time to decode each layer, given as its number of source packets."""
        options = [str(loss), "--layers", ",".join(map(str, layers)), "--runs", str(runs)]
        output = subprocess.check_output([str(self.program(packet_bytes)), *options], text=True)
        return [float(time) for time in re.findall(r" K\d+=([\d.]+)", output)]


def fastest(directory: Path) -> Peer:
    """conda-forge's build, which has GFNI kernels. Without micromamba, the system's."""
    prefix = directory / "isa-l"
    if not (prefix / "lib" / "libisal.so").exists():
        if shutil.which("micromamba") is None:
            print("No micromamba: the peer is the system's ISA-L, which may be far slower.")
            return Peer("system ISA-L", directory)
        create = ["micromamba", "create", "-q", "-y", "-p", str(prefix)]
        subprocess.run([*create, "-c", "conda-forge", "isa-l=2.32"], check=True, stdout=sys.stderr)
    flags = (f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib")
    return Peer("ISA-L 2.32", directory, flags)


def avx2(directory: Path) -> Peer:
    """The system's ISA-L, held to its AVX2 kernels."""
    calls = ("ec_encode_data", "ec_encode_data_update")
    return Peer("system ISA-L, AVX2", directory, tuple(f"-D{call}={call}_avx2" for call in calls))
