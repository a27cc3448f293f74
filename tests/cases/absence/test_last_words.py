"""What a host knew when it was killed or asked to end reaches the verdict."""

import signal
import time

from cases.harness.case import CONTROL, TMP, conclude, enter_namespaces, need, write
from cases.harness.cluster import COLLECTORS, FORTY_PHONES, TOWERS, small_cluster
from cases.harness.commands import fault, outcomes, rows, summary
from cases.harness.runs import STAND
from cases.marks import fault_case

HOSTS = ("host-1", "host-2", "host-3")
# It takes every packet of segment 2, whose deadline is at 4 s.
BLACKOUT = '[[event]]\nat_s = 2\nfor_s = 1\ngroup = "*"\nloss = 1\n'
CUT, HEAL = signal.SIGUSR1, signal.SIGUSR2


def scenario(*tables):
    return write("scenario.toml", "spread_ms = 0\n" + FORTY_PHONES.read_text() + "".join(tables))


def conclude_that_the_misses_stand(run):
    verdict = run.result()
    found = {kind: count for (at, kind), count in outcomes(TMP / "run").items() if at == 2}
    conclude(found == {"loss": 40}, f"segment 2 has {found}; {summary(verdict)}")


def conclude_that_it_left_no_doubt(run):
    verdict = run.result()
    is_clear = not verdict["causes"].get("in_doubt") and not verdict["unreported"]
    conclude(is_clear and verdict["absences"].get("gone"), summary(verdict))


@fault_case("T201")
def test_a_restart_just_after_a_deadline_keeps_the_misses_of_the_radio():
    cluster = small_cluster(2, scenario(BLACKOUT, fault(4.2, "restart", "host-1")))
    conclude_that_the_misses_stand(cluster.start().serving().run("run"))


@fault_case("T201b")
def test_so_does_a_goodbye():
    cluster = small_cluster(2, scenario(BLACKOUT)).start().serving()
    run = cluster.run("run").on_air()
    run.at(4.15)
    cluster.stop("host-1")
    conclude_that_the_misses_stand(run)


def end_a_host_in_a_cut(heals_at_s):
    """No supervisor knows of the cut, so it lasts its time."""
    cluster = small_cluster(3, scenario(), supervised=False).start().serving()
    run = cluster.run("run", "--segments=9").on_air()
    for at_s, number in (3, CUT), (3.6, signal.SIGTERM), (heals_at_s, HEAL):
        run.at(at_s)
        cluster.nodes["host-2"].send_signal(number)
    conclude_that_it_left_no_doubt(run)


@fault_case("KA1")
def test_a_host_that_is_asked_to_end_in_a_short_cut_delivers_all():
    end_a_host_in_a_cut(heals_at_s=4.2)


@fault_case("V134")
def test_also_if_it_is_back_in_touch_only_when_its_slots_are_overdue():
    end_a_host_in_a_cut(heals_at_s=4.32)


@fault_case("T211")
def test_so_does_a_paused_one():
    cluster = small_cluster(3, scenario(fault(1, "pause", "host-2", 8))).start().serving()
    run = cluster.run("run", "--segments=11").on_air()
    run.at(6)
    cluster.stop("host-2")
    conclude_that_it_left_no_doubt(run)


def fetch_after_an_early_start(reboots):
    cluster = small_cluster(3, scenario()).start().serving()
    run = cluster.run("run", "--segments=4").on_air()
    run.at(2.5)
    cluster.kill("host-2")
    need(run.result()["verdict"] == "incomplete", f"the run is {run.verdict}")
    cluster.run("next", "--segments=1", "--min-hosts=2").result()
    cluster.stop()
    for name in TOWERS if reboots else ():
        (cluster.data(name) / "run.clock").unlink(missing_ok=True)

    cluster.start(*HOSTS)
    time.sleep(3)
    cluster.start().serving()
    verdict = cluster.fetch("run", "--wait=5" if reboots else "--wait=20").json
    conclude(verdict["verdict"] == "kept", summary(verdict))


@fault_case("T402")
def test_a_host_that_starts_before_the_back_end_accounts_for_an_earlier_run():
    fetch_after_an_early_start(reboots=False)


@fault_case("V11")
def test_also_after_a_reboot_has_voided_the_towers_saved_clocks():
    fetch_after_an_early_start(reboots=True)


@fault_case("V64")
def test_an_outage_of_the_collectors_leaves_an_earlier_goodbye_standing():
    """Only the blocks that were on their way during the outage lack a witness."""
    enter_namespaces()
    cluster = small_cluster(2, STAND).start()
    run = cluster.run("run", "--segments=15").on_air()
    run.at(2)
    cluster.stop("host-2")
    if not CONTROL:
        run.at(7)
        cluster.kill(*COLLECTORS)
        run.at(10)
        cluster.start(*COLLECTORS)
    result = run.result()
    need(result["absences"].get("gone") or "in_doubt" in result["causes"], "the host never left")
    doubted = {row.segment for row in rows(run.out) if row.cause == "in_doubt"}
    gone = {row.segment for row in rows(run.out) if row.absent == "gone"}
    conclude(
        doubted <= set(range(5, 13)) and gone >= {3, 4, 13, 14},
        f"{run.verdict}; in doubt: {sorted(doubted)}",
    )
