"""Towers that restarted one by one are no failed feed."""

from cases.harness.case import CONTROL, conclude
from cases.harness.runs import STAND, Run
from cases.marks import fault_case


@fault_case("V173")
def test_a_host_is_down_although_both_towers_restarted_earlier():
    """With segments of 8 s, each tower restarts, and then host 1. No two faults overlap, and
    a tower is always on air. The host's phones are `down`, and the run is kept.

    With --control, tower 2 does not restart.
    """
    restarts = {"tower-1": 4.5, "host-1": 10} | ({} if CONTROL else {"tower-2": 6})
    scenario = "segments = 3\nsegment_ms = 8000\n" + STAND
    for node, at_s in restarts.items():
        scenario += f'[[fault]]\nat_s = {at_s}\naction = "restart"\nnode = "{node}"\n'
    verdict = Run("run", scenario, "--phones=40", "--hosts=2").result()
    conclude(
        verdict["verdict"] == "kept",
        f"{verdict['verdict']}; absent {verdict['absences']}; {verdict['reasons'][-1:]}",
    )
