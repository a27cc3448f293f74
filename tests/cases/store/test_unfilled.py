"""A store that still lacks its older plans serves a new run."""

from cases.harness.case import CONTROL, conclude, wait_for
from cases.harness.cluster import STORES
from cases.harness.commands import call
from cases.harness.ledgers import plant_sealed, sealed, stopped_after_a_run, value_of
from cases.marks import fault_case


@fault_case("V352", cores=1)
def test_two_members_air_a_run_just_after_a_rebuild():
    """All restart with thousands of plans, and one is lost as soon as they serve.

    With --control, the ledgers are short, so the rebuild is over.
    """
    cluster = stopped_after_a_run()
    plan = value_of(cluster, STORES[0], cluster.ledger(STORES[0])[0])
    segments = range(100 if CONTROL else 4900)
    older = sealed({f"plans/{1:016x}/{segment:010}": plan for segment in segments})
    for member in STORES:
        plant_sealed(cluster, member, older)
    cluster.start().serving().kill("store-3")
    is_ready = wait_for(lambda: call("status", cluster.path).returncode == 0, 20)
    run = cluster.run("next", "--replace", "--segments=1", "--wait=10")
    conclude(run.goes_on_air() and is_ready, f"`status` says ready: {is_ready}; {run.said}")
