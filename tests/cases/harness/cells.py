"""The cells of a table of trials, each on a small cluster of its own, and several at once."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from cases.harness.case import TMP, Unsure, conclude, need, wait_for
from cases.harness.cluster import FOUR_PHONES, small_cluster

# Such a cluster mostly waits.
CLUSTERS_TO_A_CORE = 3


class Wrong(Exception):
    """The product is wrong in this cell."""


def expect(condition, otherwise):
    if not condition:
        raise Wrong(otherwise)


def soon(condition, what):
    expect(wait_for(condition, 60, 0.2), f"it never came to this: {what}")


def conclude_from_cells(cells, trial):
    """A cell is a tuple of words. `trial` gets one, and a cluster that serves."""

    def outcome(cell):
        name, began = "-".join(cell), time.monotonic()
        (TMP / name).mkdir()
        cluster = small_cluster(1, FOUR_PHONES, home=TMP / name)
        try:
            trial(cell, cluster.start().serving())
        except (Wrong, Unsure) as failure:
            ended = [node for node, process in cluster.nodes.items() if process.poll() is not None]
            print(f"{name}: {failure}; supervisors that have ended: {ended}", flush=True)
            return type(failure)
        finally:
            cluster.kill()
        print(f"{name}: right, in {time.monotonic() - began:.0f} s", flush=True)
        shutil.rmtree(cluster.home / "data", ignore_errors=True)
        return None

    need(cells, "no cell was chosen")
    with ThreadPoolExecutor(CLUSTERS_TO_A_CORE * min(len(os.sched_getaffinity(0)), 4)) as pool:
        outcomes = list(pool.map(outcome, cells))
    need(Wrong in outcomes or Unsure not in outcomes, "some cells could not tell")
    conclude(Wrong not in outcomes, f"{outcomes.count(Wrong)} of {len(cells)} cells are wrong")
