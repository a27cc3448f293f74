"""Which programs CMake lets build against this library."""

import subprocess

from cases.harness.case import conclude, need, write
from cases.harness.library import LIBRARY
from cases.marks import case


def accepts(minor):
    wanted = {"": f"0.{minor}", "_MAJOR": 0, "_MINOR": minor}
    lines = [f"set(PACKAGE_FIND_VERSION{part} {value})" for part, value in wanted.items()]
    lines.append(f"include([[{LIBRARY}/LayercastConfigVersion.cmake]])")
    lines.append('message(STATUS "${PACKAGE_VERSION_COMPATIBLE}")')
    return b"TRUE" in subprocess.check_output(["cmake", "-P", write("ask.cmake", lines)])


@case("KB20")
def test_a_program_for_an_older_interface_is_refused():
    """0.6 changed the interface."""
    need(accepts(8), "it refuses 0.8")
    conclude(not accepts(5), "asked for 0.5")
