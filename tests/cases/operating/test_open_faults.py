"""Known faults of drills, restores, keys and paths."""

from cases.harness.case import conclude, need, wait_for, write
from cases.harness.cluster import FOUR_PHONES, STORES, TOWERS, Cluster, small_cluster
from cases.harness.commands import as_json, call, faults
from cases.marks import case, fault_case


@fault_case("KB12", cores=1)
def test_a_run_whose_fault_nobody_struck_is_not_kept():
    """Its nodes have no supervisors."""
    cluster = small_cluster(2, FOUR_PHONES, supervised=False).start().serving()
    run = cluster.run("run", "--segments=3", faults((1, "kill", "host-2", 1)))
    run.wait()
    conclude(run.verdict != "kept", run.verdict)


@fault_case("KB3", cores=1)
def test_a_stopped_run_stays_off_air_after_all_but_the_collectors_are_restored():
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    cluster.run("run", "--segments=900").on_air().kill()
    restored = *STORES, *TOWERS, "host-1"
    cluster.stop(*restored)
    cluster.back_up(*restored)
    cluster.start().serving()
    need(as_json("stop", cluster.path).get("stopped"), "nothing was stopped")
    cluster.stop(*restored)
    cluster.restore(*restored)
    cluster.start().serving()
    is_on_air = wait_for(lambda: as_json("status", cluster.path)["run"], 10)
    conclude(not is_on_air, f"on air again: {is_on_air}")


@case("KB32")
def test_the_authoritys_key_is_not_among_those_of_the_nodes():
    cluster = Cluster(1)
    owners = {folder.name for folder in (cluster.path / "keys").iterdir()}
    strangers = owners - {*cluster.names, "operator"}
    conclude(not strangers, f"also in keys/: {strangers}")


@case("KB31")
def test_video_files_are_found_under_a_directory_with_braces_in_its_name():
    write("{layer}/0-1.bin", "x" * 1000)
    video = 'budget = 60\n[video]\nfiles = "{segment}-{layer}.bin"\n'
    group = '[[group]]\nname = "all"\nphones = 4\ntarget_layer = 1\nloss = 0.05\n'
    write("plain/0-1.bin", "x" * 1000)
    need(call("plan", write("plain/s.toml", video + group)).returncode == 0, "the control fails")
    done = call("plan", write("{layer}/s.toml", video + group))
    conclude(done.returncode == 0, done.stderr)
