"""Each offer of `would_fit` is enough by itself."""

from cases.harness.case import CONTROL, need, write
from cases.harness.commands import sets
from cases.harness.tables import ask, record, sum_up
from cases.marks import case


@case("V44")
def test_an_offer_of_a_larger_carrier_holds_beside_a_budget():
    """With a `budget` in the scenario, the offered subframes or MHz must fit, or be null."""
    scenario = write(
        "s.toml",
        f"""
{"" if CONTROL else "budget = 60"}
carrier = {{ standard = "lte-broadcast", mhz = 10, subframes = 1, mcs = [9] }}
video.layer_kbps = [700]
group = [{{ name = "a", phones = 1000, target_layer = 1, loss = 0.1 }}]
""",
    )
    refusal = ask("plan", scenario)
    need(refusal["status"] == 3, "it is not refused")
    for key in "subframes", "mhz":
        offer = refusal["would_fit"][key]
        status = ask("plan", scenario, *sets(f"carrier.{key}={offer}"))["status"] if offer else 0
        record(key, status == 0, f"the offer of {offer} gives status {status}")
    sum_up()
