"""Reports that cannot be read are not passed over."""

import resource

from cases.harness.case import CONTROL, conclude
from cases.harness.cluster import FOUR_PHONES
from cases.harness.commands import call, simulate
from cases.marks import case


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
