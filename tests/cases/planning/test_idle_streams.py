"""`plan` and the verdict agree on which targets are shed."""

from cases.harness.case import CONTROL, write
from cases.harness.claims import layercast
from cases.harness.tables import record, sum_up
from cases.marks import case

SCENARIO = """
budget = 24
packet_bytes = 100
stream = [{ name = "side", sizes = "sizes.csv" }, { name = "main", layer_kbps = [16] }]
group = [{ name = "a", phones = 500, watches = "side", target_layer = 1, loss = 0.1 },
         { name = "b", phones = 500, watches = "main", target_layer = 1, loss = 0.1 }]
"""


@case("V86")
def test_an_idle_stream_that_all_receive_is_not_shed():
    write("sizes.csv", ["layer1", *[100] * 4, *[int(CONTROL)] * 4])
    file = write("s.toml", SCENARIO)
    for change in "--best-effort", "coding.packets=[0,24]":
        said, found = (layercast(verb, file, change)["groups"][0] for verb in ("plan", "simulate"))
        shed = said["shed"]["ranges"], found["shed"]["ranges"]
        record(f"{change}, shed", shed[0] == shed[1], shed)
        shares = said["mean_success"], found["predicted"], found["share"]
        record(f"{change}, shares", max(shares) - min(shares) < 0.02, shares)
    sum_up()
