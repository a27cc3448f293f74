"""`plan` and the verdict agree on which targets are shed."""

from cases.harness.case import CONTROL, conclude, write
from cases.harness.commands import as_json, simulate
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
    words = write("s.toml", SCENARIO), "--best-effort"
    said = as_json("plan", *words)["groups"][0]
    found = simulate(*words)["groups"][0]
    conclude(
        said["shed"]["ranges"] == found["shed"]["ranges"],
        f"plan sheds {said['shed']['ranges']}, and the verdict {found['shed']['ranges']}; "
        f"the share is {found['share']}, `predicted` {found['predicted']} and "
        f"`mean_success` {said['mean_success']}",
    )
