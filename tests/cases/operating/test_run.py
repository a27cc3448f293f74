"""`run` reaches its verdict, and a run on air does not need it."""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from cases.harness.case import (
    BUG,
    CONTROL,
    KESTREL,
    PROGRAM,
    RIGHT,
    TMP,
    UNSURE,
    conclude,
    enter_namespaces,
    finish,
    need,
    wait_for,
    write,
)
from cases.harness.cluster import (
    COLLECTORS,
    FORTY_PHONES,
    FOUR_PHONES,
    STORES,
    TOWERS,
    TWO_GROUPS,
    Cluster,
    bare_cluster,
    small_cluster,
)
from cases.harness.commands import call, faults, rows, summary
from cases.harness.lab import LabCluster
from cases.harness.processes import start
from cases.harness.runs import STAND, Run, silent_hosts, verdict_of
from cases.harness.schedule import each, rehearse
from cases.marks import fault_case


@fault_case("B10")
def test_a_run_outlasts_its_logs_reader():
    """A run whose log loses its reader after the first line must still reach its verdict."""
    reader = "cat" if CONTROL else "head -1"
    line = f'"$0" run "$1" --out run --json 2> >({reader} > /dev/null)'
    done = subprocess.run(
        ["bash", "-c", line, PROGRAM, TWO_GROUPS], capture_output=True, timeout=50
    )
    conclude(
        done.returncode == 0, f"status {done.returncode}, and {len(done.stdout)} bytes of verdict"
    )


@fault_case("B6")
def test_the_next_run_lifts_an_interrupted_runs_faults():
    """A run that keeps two members down is interrupted. The next run must lift its faults."""
    cluster = small_cluster(1, TWO_GROUPS, place=lambda name: "127.104.0.6").start().serving()
    struck = faults(*((1, "pause", name, 600) for name in STORES[: 1 if CONTROL else 2]))
    first = cluster.run("first", "--segments=600", "--wait=5", struck).on_air()
    first.at(3)
    first.process.send_signal(signal.SIGINT)
    need(first.finish(30).status == 1, f"the first run did not end: {first.verdict}")
    second = cluster.run("second", "--replace", "--wait=20").finish(50)
    conclude(second.status == 0, f"the next run: {second.verdict}")


@fault_case("H1")
def test_run_ends_although_it_has_a_foreign_child():
    """`run` must end although the shell left it a child: here the `tee` that keeps its log."""
    (TMP / "s.toml").write_text("segments = 3\n" + STAND)
    line = f"'{PROGRAM}' run s.toml --out run 2> >(tee run.log); exit $?"
    shell = start(["bash", "-c", line], TMP / "out.log", start_new_session=True)
    try:
        status = shell.wait(40)
    except subprocess.TimeoutExpired:
        os.killpg(shell.pid, signal.SIGKILL)
        aired = "On air." in (TMP / "out.log").read_text()
        finish(
            BUG if aired else UNSURE, "a run of 3 s had not ended after 40 s, and gave no verdict"
        )
    finish(RIGHT if status == 0 else UNSURE, f"the run ended with status {status}")


@fault_case("H15")
def test_all_may_restart_without_the_operator():
    """Once on air, a run must not need the operator: not even if all towers and hosts restart."""
    cluster = bare_cluster(3)
    run = cluster.run("run", "--receivers-per-host", 2, scenario="segments = 20\n" + STAND)
    run.on_air()
    run.at(2)
    run.process.send_signal(signal.SIGINT)
    run.at(5)
    struck = [name for name in cluster.names if name.startswith(("tower", "host"))]
    cluster.kill(*struck)
    cluster.start(*struck)
    run.at(24)
    verdict = verdict_of(run.out, "--cluster", cluster.path, "--wait", 8)
    played = sum(
        n for (segment, kind), n in run.counts().items() if segment > 14 and kind == "none"
    )
    finish(
        RIGHT if played and not silent_hosts(verdict) else BUG,
        f"{summary(verdict)}; {played} of the last five segments' 2000 outcomes were played",
    )


@fault_case("L15")
def test_a_broken_run_ends_within_its_wait():
    """`run` must end with its verdict at most --wait after the last deadline, also if an event
    broke it.
    """
    LAST_DEADLINE, WAIT, GRACE = 7, 15, 5
    ARENA = "spread_ms = 750\n" + KESTREL.read_text()
    EVENT = '\n[[event]]\nat_s = 1\nfor_s = 3\ngroup = "*"\nloss = 0.3\nburst_ms = 1000\n'

    def trial(out, scenario):
        run = Run(out, scenario, "--segments", 6, "--phones", 200, "--wait", WAIT).on_air()
        run.finish(LAST_DEADLINE + WAIT + GRACE)
        ended, seconds = run.status is not None, time.monotonic() - run.zero - LAST_DEADLINE
        run.process.terminate()
        printed = run.finish(20).printed
        try:
            told = "the verdict " + json.loads(printed)["verdict"]
        except ValueError:
            told = f"{len(printed)} bytes that are no JSON"
        page = "a page" if Path(out, "report.html").exists() else "no page"
        return (
            ended,
            (
                f"{'ended' if ended else 'still ran'} {seconds:.0f} s after the last deadline, "
                f"and {'' if ended else 'on SIGTERM '}left {told} and {page}"
            ),
        )

    ended, told = trial("control", ARENA)
    if not ended:
        finish(UNSURE, f"the control {told}")
    print(f"with no event, run {told}")
    ended, told = trial("event", ARENA + EVENT)
    finish(int(not ended), f"with the event, run {told}")


@fault_case("O14")
def test_a_stopped_operator_blames_no_node():
    """An operator that was stopped, as by Ctrl-Z, must not blame the nodes for it.

    With --control, it is not stopped.
    """

    def trial(cluster):
        cluster.start().serving()
        run = cluster.run("match", "--segments=8", "--wait=5").on_air()
        if not CONTROL:
            time.sleep(2)
            run.process.send_signal(signal.SIGSTOP)
            time.sleep(16)
            run.process.send_signal(signal.SIGCONT)
        need(run.finish().status in (0, 1), run.said)
        fetched = cluster.fetch("match")
        need(fetched.json.get("unreported") == 0, "the collectors lack some of it")
        events, lacking = len(fetched.json["events"]), run.json["unreported"]
        return (
            events == 0 and lacking == 0,
            (
                f"with no fault on any node, `run` said {run.verdict}, with {lacking} of 320"
                f" outcomes unreported; the directory keeps {events} events"
            ),
        )

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("O7")
def test_an_interrupted_run_has_the_plans_of_its_outcomes():
    """After Ctrl-C, a local run must hold the plan of every segment that it has outcomes for.

    With --control, the run is just as long, and ends by itself.
    """
    options = ["--set=segment_ms=100", f"--segments={80 if CONTROL else 600}"]
    run = Run("match", FORTY_PHONES, *options).on_air()
    if not CONTROL:
        time.sleep(8)
        run.process.send_signal(signal.SIGINT)
    print(*run.result()["notes"], sep="\n")
    segments = {row.segment for row in rows(run.out)}
    need(segments, "nothing was reported")
    explained = [call("explain", run.out, "--phone=0", f"--segment={n}") for n in segments]
    lacking = sum("no plan is stored" in one.stderr for one in explained)
    conclude(lacking == 0, f"{lacking} of the {len(segments)} segments with outcomes have no plan")


@fault_case("P6")
def test_a_loss_of_power_costs_the_same_without_the_operator():
    """Towers and hosts lose power for 0.5 s. Whether the operator still lives must make no
    difference.
    """
    blip = (each("tower", 1, 2) + each("host", 1, 3), "power", 5, 5.5)

    def decoded_later(faults):
        report, found = rehearse(faults, 3, 16)
        decoded = sum(row.segment >= 10 and row.layer > 0 for row in found)
        return decoded, f"{report['verdict']}, {report['unreported']} unreported"

    control, verdict = decoded_later([blip])
    print("With the operator:", verdict)
    if not control:
        sys.exit(UNSURE)
    decoded, verdict = decoded_later([blip, (["operator"], "kill", 2, 2)])
    print("Without it:", verdict)
    print(
        f"{decoded} outcomes of segments 10 to 15 have a layer, against {control} with the operator"
    )
    sys.exit(decoded < control / 2)


@fault_case("S3")
def test_a_replaced_runs_faults_end_with_it():
    """A run with faults is replaced on air by a run without any. Its faults must end with it."""

    def trial(cluster):
        scenario = TMP / "faulty.toml"
        faults = (
            f'[[fault]]\nat_s = 12\naction = "pause"\nnode = "{n}"\nfor_s = 6\n' for n in TOWERS
        )
        scenario.write_text(TWO_GROUPS.read_text() + "".join(faults))
        cluster.start()
        cluster.serving()
        first = cluster.run("first", "--segments=600", scenario=scenario).on_air()
        second = cluster.run("second", "--replace", "--segments=20").finish(90)
        need(second.status in (0, 1), f"the second run failed: {second.verdict}")
        off_air = second.json["causes"].get("off_air", 0)
        figure = (
            f"the run without faults is {second.verdict}, with {off_air} outcomes off air and "
            f"{len(second.json['events'])} events. The replaced run's operator "
            f"{'still runs' if first.status is None else 'has ended'}"
        )
        return off_air == 0, figure

    conclude(*trial(small_cluster(1, TWO_GROUPS)))


@fault_case("S4")
def test_a_host_killed_for_a_run_serves_the_next():
    """A scenario kills a host for the rest of its run. The cluster must serve the next run."""

    def trial(cluster):
        scenario = TMP / "faulty.toml"
        faults = (
            f'[[fault]]\nat_s = 2\naction = "{action}"\nnode = "{node}"\nfor_s = 3600\n'
            for action, node in (("kill", "store-1"), ("cut", "host-2"))
        )
        scenario.write_text(TWO_GROUPS.read_text() + "".join(faults))
        cluster.start()
        cluster.serving()
        first = cluster.run("first", "--wait=5", scenario=scenario).finish(60)
        if first.status == 2:
            return True, f"refused: {first.verdict}"
        need(first.status in (0, 1), f"the first run failed: {first.verdict}")
        second = cluster.run("second", "--wait=20").finish(60)
        return second.status == 0, f"the next run: {second.verdict}"

    conclude(*trial(small_cluster(2, TWO_GROUPS)))


@fault_case("R10")
def test_log_lines_stay_out_of_the_json():
    """The operator's log lines go to standard output, so `--json` is no longer one object."""

    def trial():
        cluster = LabCluster(2).start()
        cluster.rehearse("run", [], "--segments=2")
        for file in (TMP / "run").glob("outcomes.db-*"):
            file.unlink()
        (TMP / "run" / "outcomes.db").write_bytes(b"x" * 8192)
        output = cluster.fetch("run").printed
        print("standard output begins:", output[:100].replace(str(TMP), "").splitlines()[0])
        try:
            json.loads(output)
        except ValueError:
            print(
                "lines that are no JSON:"
                f" {sum(line.startswith('[') for line in output.splitlines())}"
            )
            return BUG
        print("it is one JSON object")
        return RIGHT

    sys.exit(trial())


WITH_VIDEO = re.sub("layer_packets.*", 'files = "video/{segment}-{layer}.bin"', STAND)
WITHOUT_VIDEO = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none video && exec "$@"', "sh"]


def write_video():
    for layer in (1, 2, 3):
        write(f"video/0-{layer}.bin", 1000 * "x")


@fault_case("M501")
def test_a_run_that_cannot_start_leaves_the_one_on_air_alone():
    """A run that cannot start must leave the one on air alone, whatever hinders it: a video
    that the towers lack, more receivers than a host could restart, a host's full disk, or a
    dead host.
    """
    VOLUME = TMP / "volume"

    def attempts(cluster):
        """Each with the words that its refusal must have."""
        yield cluster.run("unseen", "--replace", "--segments=1", scenario=WITH_VIDEO), "0-1.bin"

        crowd = [
            "--phones=8000",
            "--receivers-per-host=4000",
            "--set=segment_ms=20",
            "--best-effort",
        ]
        yield cluster.run("crowd", "--replace", *crowd), "can restart only"

        with contextlib.suppress(OSError), (VOLUME / "ballast").open("wb", buffering=0) as ballast:
            while True:
                ballast.write(bytes(4096))
        yield cluster.run("full", "--replace"), "host-2: "
        (VOLUME / "ballast").unlink()

        cluster.kill("host-2")
        yield cluster.run("dead", "--replace", "--wait=2"), "out of reach"

    def trial(cluster):
        cluster.start(*TOWERS, prefix=WITHOUT_VIDEO).start("host-2", data=VOLUME / "data")
        fault = faults((0, "kill", "collector-3", 600))
        live = cluster.start().serving().run("live", "--segments=600", fault).on_air()
        for attempt, cause in attempts(cluster):
            if not attempt.refused() or cause not in attempt.verdict:
                return False, f"no refusal for {cause}: {attempt.verdict}"
            if cluster.log("tower-1").count("the cluster's run") > 1 or live.status is not None:
                return False, f"the run on air was ended by one that said: {attempt.verdict}"
            if cluster.log("collector-3").count("] started") > 1:
                return False, f"its fault was lifted by a run that said: {attempt.verdict}"
        sound = cluster.start("host-2", data=VOLUME / "data").run(
            "sound", "--replace", "--segments=1"
        )
        return sound.goes_on_air(), f"four runs left it on air. The fifth said: {sound.said}"

    enter_namespaces()
    write_video()
    VOLUME.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "disk", VOLUME], check=True)
    try:
        conclude(*trial(Cluster(2, FOUR_PHONES)))
    finally:
        subprocess.run(["umount", "--lazy", VOLUME])


@fault_case("M520")
def test_a_refused_run_lifts_no_fault_of_a_live_one():
    """A run has paused both towers. No other may wake them while its operator lives."""
    cluster = Cluster(2, FOUR_PHONES).start().serving()
    pauses = faults(*((0.5, "pause", name, 600) for name in TOWERS))
    live = cluster.run("live", "--segments=600", pauses).on_air()
    need(wait_for(lambda: "pause tower-2." in live.said, 10), f"no fault struck: {live.said}")
    nodes = json.loads((live.out / "nodes.json").read_text())
    towers = [Path(f"/proc/{node['pid']}/status") for node in nodes if node["name"] in TOWERS]
    need(len(towers) == len(TOWERS), "a tower was never heard")

    def attempt(name, cause):
        run = cluster.run(name, "--replace", "--wait=2")
        if not run.refused() or cause not in run.verdict:
            finish(BUG, f"no refusal for {cause}: {run.verdict}")
        if not all("(stopped)" in tower.read_text() for tower in towers):
            finish(BUG, f"a tower was woken by a run that said: {run.verdict}")

    cluster.kill("host-2")
    attempt("hindered", "host-2 is out of reach")
    cluster.start("host-2")
    attempt("sound", "another `run` has struck tower-1")
    waiting = cluster.run("waiting", "--replace", "--segments=1", "--wait=20")
    time.sleep(1.5)
    live.kill()
    conclude(waiting.goes_on_air(), f"once the first operator had gone: {waiting.said}")


def conclude_that_a_refusal_wakes_nobody(struck):
    """A run has paused that node, and its operator dies. Another finds two members dead."""
    cluster = Cluster(2, FOUR_PHONES).start().serving()
    first = cluster.run("first", "--segments=600", faults((0.5, "pause", struck, 600))).on_air()
    nodes = json.loads((first.out / "nodes.json").read_text())
    status = next(Path(f"/proc/{node['pid']}/status") for node in nodes if node["name"] == struck)
    need(wait_for(lambda: "(stopped)" in status.read_text(), 10), f"no fault struck: {first.said}")
    first.kill()
    cluster.kill("store-1", "store-2")
    second = cluster.run("second", "--replace", "--wait=4")
    need(second.refused() and "the store" in second.verdict, f"no refusal: {second.verdict}")
    is_paused = "(stopped)" in status.read_text()
    conclude(is_paused, f"{struck} is {'still paused' if is_paused else 'awake'}")


@fault_case("S221")
def test_nor_does_one_that_finds_no_store_lift_those_of_a_dead_operator():
    """The fault is a tower's."""
    conclude_that_a_refusal_wakes_nobody("tower-2")


@fault_case("S230")
def test_not_even_on_a_node_that_it_had_to_try():
    """The fault is the third member's."""
    conclude_that_a_refusal_wakes_nobody("store-3")


def abandon_while_paused(cluster, struck, *options):
    """Airs a run that pauses those nodes, and kills its operator. Returns the run, and a function
    that counts those that are paused.
    """
    pauses = faults(*((0.5, "pause", name, 600) for name in struck))
    run = cluster.run("first", *options, pauses).on_air()
    nodes = json.loads((run.out / "nodes.json").read_text())
    files = [Path(f"/proc/{node['pid']}/status") for node in nodes if node["name"] in struck]

    def paused():
        return sum("(stopped)" in file.read_text() for file in files)

    need(wait_for(lambda: paused() == len(struck), 10), f"no fault struck: {run.said}")
    run.kill()
    return run, paused


@fault_case("S450")
def test_a_run_whose_faults_another_lifted_is_not_kept():
    """A run pauses both towers for good, and its operator dies. Another wakes them, and is refused
    since they lack its video. The first plays on, and is fetched into a new directory.
    """
    enter_namespaces()
    write_video()
    cluster = Cluster(2, FOUR_PHONES).start(*TOWERS, prefix=WITHOUT_VIDEO).start().serving()
    first, paused = abandon_while_paused(cluster, TOWERS, "--segments=12", "--set=promise=0.5")
    second = cluster.run("second", "--replace", "--segments=1", scenario=WITH_VIDEO)
    need(second.refused() and "0-1.bin" in second.verdict, f"no refusal: {second.verdict}")
    need(not paused(), "a tower was not woken")
    woken_on_air = time.monotonic() < first.zero + 12
    first.at(13)
    verdict = cluster.fetch("fetched").json
    is_told = "lifted_fault" in verdict["reason_kinds"]
    conclude(
        verdict["verdict"] != "kept" and (is_told or not woken_on_air),
        f"{verdict['headline']}: {verdict['reasons']}",
    )


@fault_case("S451")
def test_a_stop_that_fails_lifts_no_fault_off_the_record():
    """A dead operator's run has paused a tower, and `stop` finds two members dead. It may wake the
    tower only once two collectors can store that.
    """
    cluster = Cluster(2, FOUR_PHONES).start().serving()
    _, paused = abandon_while_paused(cluster, ["tower-2"], "--segments=600")

    def stop_in_vain():
        need(call("stop", cluster.path, "--wait=3").returncode == 4, "stop did not fail")

    cluster.kill(*STORES[:2], *COLLECTORS[:2])
    stop_in_vain()
    if not paused():
        finish(BUG, "the tower was woken while only one collector ran")
    cluster.start(*COLLECTORS[:2])
    if not wait_for(lambda: stop_in_vain() or not paused(), 30):
        finish(BUG, "the tower was never woken")
    verdict = cluster.fetch("first", "--wait=1").json
    conclude("lifted_fault" in verdict["reason_kinds"], f"the reasons: {verdict['reasons']}")


@fault_case("B6b")
def test_the_next_run_lifts_faults_that_keep_the_store_and_the_collectors_down():
    """The members' faults wait for collectors that are struck themselves."""
    cluster = Cluster(2, FOUR_PHONES).start().serving()
    abandon_while_paused(cluster, [*STORES[:2], *COLLECTORS], "--segments=600")
    second = cluster.run("second", "--replace", "--segments=1", "--wait=30")
    conclude(second.goes_on_air(), f"the next run: {second.said}")
