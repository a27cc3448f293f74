"""Packets that span subframes, the carriers that have them, and the rate on the wire."""

import json
from pathlib import Path

import pytest

from program import EXAMPLES, Program, write_scenario

FADES = """
carrier = { standard = "lte-broadcast", mhz = 10, mcs = [2, 4] }
segments = 20
video.layer_kbps = [200, 500]
group = [{ name = "a", phones = 2000, target_layer = 2, loss = 0.1, burst_ms = 40 }]
"""


@pytest.fixture
def fades(tmp_path: Path) -> Path:
    return write_scenario(tmp_path, FADES)


@pytest.mark.parametrize(
    "settings, video, more",
    [
        ([], 1000, 16 + 1 + 64 + 28),
        (["packet_bytes=2000"], 2000, 16 + 1 + 64 + 28 + 20),
    ],
)
def test_the_wire_rate_counts_every_header(
    layercast: Program, tmp_path: Path, settings: list[str], video: int, more: int
) -> None:
    text = FADES.replace(FADES.splitlines()[1], "budget = 400\nsegment_ms = 2000")
    words = (write_scenario(tmp_path, text), *(f"--set={each}" for each in settings))
    plan = layercast.json("plan", *words)
    assert plan["wire_kbps"] == pytest.approx(plan["min_budget"] * (video + more) * 8 / 2000)
    assert plan["delay_ms"] == 5000
    text = layercast("plan", *words).stdout
    assert f"is {plan['wire_kbps']:,.0f} kbit/s with signatures" in text and "5,000 ms" in text


def test_every_count_of_slots_is_in_subframes(
    layercast: Program, fades: Path, tmp_path: Path
) -> None:
    plan = layercast.json("plan", fades, "--compare")
    span, least = plan["packet_slots"], plan["min_budget"]
    assert span > 1 and plan["budget"] == 600 and plan["mhz"] == pytest.approx(least / 100)
    assert (
        least < 0.95 * layercast.json("plan", fades, "--set=carrier.packet_slots=1")["min_budget"]
    )
    assert plan["compare"][0]["min_budget"] == plan["peak_budget"] == least
    assert plan["best_single_mode"]["min_budget"] == pytest.approx(least, rel=0.05)
    for number, layer in enumerate(plan["layers"], 1):
        assert plan["schedule"].count(number) == span * layer["packets"]
    text = layercast("plan", fades, f"--set=budget={least - 1}", status=3).stdout
    assert f"a budget of {least - 1} slots" in text and f"  budget = {least}\n" in text

    run = tmp_path / "run"
    verdict = layercast.json("simulate", fades, f"--set=budget={least}", "--out", run)
    assert verdict["verdict"] == "kept"
    assert verdict["groups"][0]["share"] == pytest.approx(0.996, abs=0.002)
    replay = layercast.json("explain", run, "--phone=1", "--segment=5")
    assert len(replay["block"]["offsets"]) == least
    assert all(edge % span == 0 for lost in replay["lost_slots"] for edge in lost)


def test_a_headroom_is_a_loss_of_subframes_as_the_scenario_gives_it(
    layercast: Program, fades: Path, tmp_path: Path
) -> None:
    words = (fades, "--set=budget=300", "--set=carrier.packet_slots=6")
    loss = layercast.json("plan", *words)["groups"][0]["headroom"]["loss"]
    worse = ("--freeze", f"--set=group.a.loss={loss}", "--out", tmp_path / "run", "--json")
    verdict = json.loads(layercast.start("simulate", *words, *worse).communicate()[0])
    assert verdict["groups"][0]["share"] == pytest.approx(0.99, abs=0.0025)


def test_advice_shortens_the_packets_for_an_event_that_loses_subframes_one_by_one(
    layercast: Program, fades: Path, tmp_path: Path
) -> None:
    event = "--set=event=[{at_s=5,for_s=9,group='a',loss=0.4}]"
    words = ("simulate", fades, "--set=budget=250", event)
    layercast(*words, "--out", tmp_path / "struck", status=1)
    advice = json.loads(layercast("advise", tmp_path / "struck").stdout)
    assert {f"budget={advice['budget']}", "carrier.packet_slots=1"} <= set(advice["settings"])
    layercast(*words, *(f"--set={each}" for each in advice["settings"]), "--out", tmp_path / "next")


def test_three_mhz_have_room_for_video(layercast: Program, fades: Path) -> None:
    narrow = ("--set=carrier.mhz=3", "--set=carrier.mcs=4", "--set=video.layer_kbps=[100,300]")
    assert layercast.json("plan", fades, *narrow)["feasible"]


@pytest.mark.parametrize("carrier", ["'nr-mbs',mhz=20,mcs=4", "'wifi',rates=[6,12]"])
def test_a_share_that_is_too_small_is_offered_the_least_that_fits(
    layercast: Program, fades: Path, carrier: str
) -> None:
    words = (fades, f"--set=carrier={{standard={carrier},share=0.02}}")
    share = layercast.json("plan", *words, status=3)["would_fit"]["share"]
    layercast("plan", *words, f"--set=carrier.share={share}")
    layercast("plan", *words, f"--set=carrier.share={share - 0.05:.2f}", status=3)


@pytest.mark.parametrize("name", ["5g-broadcast", "nr-mbs", "wifi"])
def test_each_carriers_example_keeps_its_promise_in_its_smallest_budget(
    layercast: Program, tmp_path: Path, name: str
) -> None:
    file = EXAMPLES / f"{name}.toml"
    plan = layercast.json("plan", file)
    assert plan["feasible"]
    small = (f"--set=budget={plan['min_budget']}", "--phones=300", "--out", tmp_path / "run")
    assert layercast.json("simulate", file, *small)["verdict"] == "kept"
    replay = layercast.json("explain", tmp_path / "run", "--phone=7", "--segment=3")
    assert replay["layer"] == replay["recorded"]["layer"]
