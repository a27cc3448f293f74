"""A cluster that can serve its operators does not refuse them."""

import os
import pwd
import re
import time

from cases.harness.case import BUG, CONTROL, conclude, finish, need, wait_for
from cases.harness.cluster import FOUR_PHONES, STORES, TOWERS, small_cluster
from cases.harness.commands import call, faults, run_id, sets
from cases.marks import fault_case


@fault_case("T306")
def test_two_members_serve_the_operator_just_after_a_rebuild():
    """All restart with thousands of plans, and one is lost as soon as they serve.

    With --control, it is lost once the cluster is ready.
    """
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    cluster.run("run", "--segments=6000", *sets(plan_ahead=4500)).on_air(100).kill()
    cluster.kill(*STORES)
    cluster.start().serving()
    if CONTROL:
        wait_for(lambda: "waits for the other" not in call("status", cluster.path).stdout, 60)
    cluster.kill("store-3")
    time.sleep(4)
    listing = cluster.launch("report", "--list", "--wait=6").finish()
    conclude(listing.status == 0, f"--list exits {listing.status}: {listing.said}")


@fault_case("T311")
def test_two_runs_that_start_together_blame_no_host():
    """Each must go on air, or be told of the other.

    With --control, the second comes once the first has dealt its phones.
    """
    cluster = small_cluster(6, FOUR_PHONES).start().serving()
    options = "--segments=1", "--wait=7", "--replace"
    for pair in range(3):
        first = cluster.run(f"first-{pair}", *options)
        if CONTROL:
            first.goes_on_air()
        second = cluster.run(f"second-{pair}", *options)
        said = first.finish().said + second.finish().said
        if blame := re.findall(r"host-\d+ is not ready|Leaving out", said):
            break
    conclude(not blame, f"pair {pair + 1} said {blame}")


def is_refused_for(holder, run):
    """Its directory is free for another try."""
    is_told = run.refused() and run_id(holder.out) in run.verdict
    return is_told and not (run.out / "run.json").exists()


@fault_case("Y16")
def test_a_run_ends_no_other_unless_it_is_told_to():
    """Three start together, and one alone gets the air. Its operator dies, and its faults then hold
    the towers, and at last every node.
    """
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    rest = [name for name in cluster.names if name not in TOWERS]
    struck = [(0.2, "pause", name, 900) for name in TOWERS] + [(5, "kill", n, 900) for n in rest]
    runs = [cluster.run(f"run-{n}", "--segments=600", faults(*struck)) for n in range(3)]
    aired = [run for run in runs if run.goes_on_air()]
    if len(aired) != 1 or not all(run in aired or is_refused_for(*aired, run) for run in runs):
        finish(BUG, f"of three that raced: {[run.said for run in runs]}")
    (match,) = aired
    need(wait_for(lambda: "pause tower-2." in match.said, 10), f"no fault struck: {match.said}")
    second = cluster.run("second", "--wait=2")
    whose = f'for "{pwd.getpwuid(os.getuid()).pw_name}@[^"]*", and ends in about (59\\d|60\\d) s'
    if not is_refused_for(match, second) or not re.search(whose, second.verdict):
        finish(BUG, f"beside paused towers: {second.said}")
    need(wait_for(lambda: match.said.count("kill ") == len(rest), 20), f"too few: {match.said}")
    match.kill()
    third = cluster.run("third")
    if not is_refused_for(match, third):
        finish(BUG, f"beside supervisors alone: {third.said}")
    fourth = cluster.run("fourth", "--replace")
    conclude(fourth.goes_on_air(), f"with --replace: {fourth.said}")
