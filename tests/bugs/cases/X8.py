"""A live sender that asked to shed must not get an exception for a large layer."""

import subprocess

from bugs.harness.case import DATA, conclude
from bugs.harness.cluster import FOUR_PHONES
from bugs.harness.library import build

sender = subprocess.run([build("sender", DATA / "X8.cpp"), FOUR_PHONES], timeout=100)
conclude(sender.returncode == 0, f"the sender ended with {sender.returncode}")
