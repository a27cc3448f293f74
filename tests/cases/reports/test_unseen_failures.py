"""Reports that cannot be read are not passed over."""

import resource

from cases.harness.case import CONTROL, conclude
from cases.harness.cluster import COLLECTORS, FOUR_PHONES, small_cluster
from cases.harness.commands import call, simulate
from cases.marks import case, fault_case


@case("KA36")
def test_too_few_open_files_end_export_with_status_4():
    """Or they do not stop it at all. With --control, there are enough."""
    simulate(FOUR_PHONES, out="run")
    whole = call("export", "run").stdout

    def export(files):
        limit = resource.RLIMIT_NOFILE, (files, files)
        return call("export", "run", preexec_fn=lambda: resource.setrlimit(*limit))

    exports = {files: export(files) for files in ([256] if CONTROL else range(4, 16))}
    wrong = {
        files: (done.returncode, done.stderr)
        for files, done in exports.items()
        if done.returncode != 4 and done.stdout != whole
    }
    conclude(not wrong, f"by the limit on open files: {wrong}")


@fault_case("KA38")
def test_damage_in_a_spools_last_commit_is_mended_or_named():
    """The host has the only copies. With --control, no bit is flipped."""
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    run = cluster.run("match", "--segments=3").on_air()
    run.kill()
    cluster.kill(*COLLECTORS)
    run.at(7)
    cluster.kill("host-1")
    for file in [] if CONTROL else cluster.data("host-1").glob("*-wal"):
        if log := bytearray(file.read_bytes()):
            log[-1] ^= 1
            file.write_bytes(log)
    lost = cluster.start().fetch("match", "--wait=5").json.get("unreported")
    is_named = "damage" in cluster.log("host-1")
    conclude(lost == 0 or is_named, f"{lost} outcomes are unreported; damage is named: {is_named}")
