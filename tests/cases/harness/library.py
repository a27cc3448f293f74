"""Programs that use the library, and a small scenario for them and for the commands."""

import subprocess

from cases.harness.case import EXAMPLES, PROGRAM, ROOT, TMP, write

LIBRARY = PROGRAM.parent / "src/core/api"

GROUPS = """
[[group]]
name = "near"
phones = 100
target_layer = 2
loss = [0.01, 0.1]
burst_ms = 10

[[group]]
name = "far"
phones = 100
target_layer = 1
loss = [0.2, 0.3]
burst_ms = 20
"""
SMALL = "budget = 300\n[video]\nlayer_kbps = [200, 600]\n" + GROUPS


def build(name, *sources):
    """A source is a file, or C++ text."""
    files = [write(f"{name}.cpp", one) if isinstance(one, str) else one for one in sources]
    linked = [f"-L{LIBRARY}", "-llayercast", f"-Wl,-rpath,{LIBRARY}", "-pthread"]
    compiler = ["c++", "-std=c++20", "-O1", f"-I{ROOT}/include"]
    subprocess.run([*compiler, *files, *linked, "-o", TMP / name], check=True)
    return TMP / name


def multicast(program):
    """The example's `send` or `receive`."""
    other = "receive" if program == "send" else "send"
    return build(program, *(f for f in (EXAMPLES / "multicast").glob("*.cpp") if f.stem != other))
