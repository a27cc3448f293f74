"""While both towers are dead, the cause must be `off_air`, and not the hosts' own redialling."""

from bugs.harness.case import BUG, RIGHT, few_cores, finish, need
from bugs.harness.commands import fault, harm, summary
from bugs.harness.runs import STAND, Run

scenario = "segments = 16\n" + STAND
towers = fault(3, "kill", "tower-1", 10) + fault(3, "kill", "tower-2", 10)
hosts = 30 * few_cores()
options = ["--hosts", hosts, "--phones", 40 * hosts, "--force"]
causes = harm(Run("dead", scenario + towers, *options).result())
if causes.get("missed", 0) <= causes.get("off_air", 0) // 50:
    need(causes.get("off_air"), "nothing was off air")
    finish(RIGHT, f"{hosts} hosts, with the towers dead: {causes}")
# The control tells whether the misses are the machine's.
control = Run("calm", scenario, *options).result()
need(not harm(control), f"the machine is too busy: {summary(control)}")
finish(BUG, f"{hosts} hosts miss nothing in calm; with the towers dead: {causes}")
