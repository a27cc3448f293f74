"""The system's programs that the lab is built with."""

import subprocess
from pathlib import Path


def _run(command: list[str], script: str) -> None:
    subprocess.run(command, input=script, text=True, check=True)


def ip(script: str, prefix: tuple[str, ...] = ()) -> None:
    _run([*prefix, "ip", "-batch", "-"], script)


def nft(script: str) -> None:
    _run(["nft", "-f", "-"], script)


def compile_c(name: str, directory: Path, *options: str) -> Path:
    """Builds the lab's NAME.c in `directory`."""
    built, source = directory / name, Path(__file__).with_name(f"{name}.c")
    subprocess.run(["cc", "-O2", *options, "-o", built, source], check=True)
    return built
