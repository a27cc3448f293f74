"""A host that was never away must not be `cut_off` for slots that a failed feed brought late."""

import subprocess

from bugs.harness.case import PROGRAM, conclude, need

options = "--gtest_also_run_disabled_tests", "--gtest_filter=*NorABlockWhoseSlotsOnlyCameLate"
done = subprocess.run([PROGRAM.parent / "tests/host_tests", *options], capture_output=True)
need(b"Running 1 test" in done.stdout, "the property test did not run")
conclude(done.returncode == 0, done.stdout.decode())
