"""What a run says of the faults and interruptions that it met."""

import signal

from cases.harness.case import CONTROL, conclude
from cases.harness.cluster import FOUR_PHONES, TOWERS, small_cluster
from cases.harness.commands import as_json, call, faults, rows, sets
from cases.harness.processes import family, send
from cases.harness.runs import Run
from cases.marks import fault_case


@fault_case("T509")
def test_the_towers_count_the_air_time_that_was_lost_while_both_were_down():
    """With --control, they are paused instead."""
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    outage = faults(*((2, "pause" if CONTROL else "kill", tower, 6) for tower in TOWERS))
    cluster.run("run", "--segments=11", *sets(spread_ms=0), outage).result()
    dark = {row.segment for row in rows("run") if row.cause == "off_air" and row.layer == 0}
    lost = len(dark) * sum(map(bool, as_json("plan", FOUR_PHONES)["schedule"]))
    counters = "tower_slots_late_total", "tower_slots_unplanned_total"
    counted = max(sum(cluster.metric(tower, one) or 0 for one in counters) for tower in TOWERS)
    conclude(2 * counted >= lost, f"{lost} slots were off air, and a tower counts {counted:.0f}")


@fault_case("T406")
def test_a_fetch_of_a_run_that_was_stopped_late_waits_briefly():
    """Its last segment already has a plan. With --control, it has none."""
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    run = cluster.run("match", "--segments=30", *sets(plan_ahead=6 if CONTROL else 30))
    run.on_air().at(2)
    run.kill()
    call("stop", cluster.path)
    fetch = cluster.launch("report", "again").finish(15)
    conclude(fetch.status is not None, f"after 15 s, the fetch has given {fetch.verdict}")


@fault_case("T981")
def test_a_freeze_from_outside_is_dated_rightly():
    """With --control, the scenario pauses the host."""
    pause = [faults((2.6, "pause", "host-2", 5))] if CONTROL else []
    run = Run("run", FOUR_PHONES, "--segments=10", "--hosts=2", *pause).on_air()
    for at_s, number in [] if CONTROL else [(2.6, signal.SIGSTOP), (7.6, signal.SIGCONT)]:
        run.at(at_s)
        send(family(run.pid_of("host-2")), number)
    spells = [(one["at_s"], one["for_s"]) for one in run.result()["events"] if one.get("for_s")]
    is_dated = any(abs(at_s - 2.6) < 1 and abs(for_s - 5) < 1 for at_s, for_s in spells)
    conclude(is_dated, f"a freeze at 2.6 s for 5 s is logged as {spells}")


@fault_case("T982")
def test_an_interrupted_run_blames_no_host():
    """With --control, it ends by itself."""
    run = Run("run", FOUR_PHONES, f"--segments={3 if CONTROL else 30}", "--hosts=2").on_air()
    if not CONTROL:
        run.at(3.5)
        run.process.send_signal(signal.SIGINT)
    verdict = run.result()
    blame = [line for line in verdict["reasons"] + verdict["notes"] if "host" in line]
    conclude(not blame, f"it says {blame}")
