"""Planning that takes long does not look hung."""

import fcntl
import os
import subprocess

from cases.harness.case import PROGRAM, conclude
from cases.marks import case
from cases.planning.scenarios import group, scenario


@case("KA21")
def test_a_long_step_of_planning_shows_a_sign_of_life():
    """A full pipe holds it up in the middle, however fast the machine is."""
    file = scenario(budget=30, video={"layer_packets": [10]}, group=[group("a", 100, loss=0.1)])
    _, pipe = os.pipe()
    os.write(pipe, bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
    words = ["timeout", "60", PROGRAM, "plan", file]
    with subprocess.Popen(words, stdout=pipe, stderr=subprocess.PIPE, text=True) as planning:
        line = next((line for line in planning.stderr if "so far" in line), "")
        planning.terminate()
    conclude(bool(line), line or "nothing for a minute")
