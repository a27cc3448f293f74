"""Video with rare peaks: what `plan`, a run, a sweep and their pages say of shed targets."""

import json
import random
import shutil
from pathlib import Path
from typing import Any

from browser import DESKTOP, PHONE, Browser
from program import ROOT, SMALL_CELL, Program, write_scenario
from test_sweep import table_in

SEGMENTS = 2000
PEAKS = (300, 301, 1500)
SHED = {"segments": 3, "longest": 2, "ranges": [[300, 302], [1500, 1501]]}
NONE_SHED = {"segments": 0, "longest": 0, "ranges": []}
NOTE = "The target of near is shed in 3 of 2,000 segments: segments 300-301, 1500."
CARD = "Need against the budget"


def match(directory: Path) -> Path:
    """The small cell. In a peak, the top layer alone is larger than the budget."""
    draw = random.Random(1)
    rows = ["layer1,layer2"]
    for segment in range(SEGMENTS):
        scale = draw.uniform(0.8, 1.2)
        rows.append(f"{1000 * scale:.0f},{(12000 if segment in PEAKS else 3000) * scale:.0f}")
    (directory / "sizes.csv").write_text("\n".join(rows))
    text = SMALL_CELL.replace("layer_packets = [10, 30]", 'sizes = "sizes.csv"')
    return write_scenario(
        directory, text.replace("segments = 6", f"segments = {SEGMENTS}\nshed_peaks = true")
    )


def shed_in(result: Any) -> list[Any]:
    return [{key: group["shed"][key] for key in SHED} for group in result["groups"]]


def test_plan_says_what_is_shed_and_counts_it_in_the_runs_figures(
    layercast: Program, tmp_path: Path
) -> None:
    done = layercast("plan", match(tmp_path), "--json")
    plan = json.loads(done.stdout)
    assert f"note: {NOTE}" in done.stderr
    assert shed_in(plan) == [SHED, NONE_SHED]
    assert plan["min_budget"] <= plan["budget"] < plan["peak_budget"]
    assert plan["segment"] == plan["limiting_segment"] and plan["segment"] in PEAKS
    assert plan["layers"][1]["packets"] == 0
    assert 0.995 <= plan["groups"][0]["worst_success"] <= 1 - 3 / SEGMENTS + 1e-9
    assert plan["risk"] < 0.01 and 0 < plan["guard"] <= 0.25


def test_by_default_no_peak_is_shed_and_the_refusal_says_that_one_could_be(
    layercast: Program, tmp_path: Path
) -> None:
    options = (match(tmp_path), "--set", "shed_peaks=")
    refusal = layercast.json("plan", *options, status=3)
    assert refusal["min_budget"] == refusal["peak_budget"] > refusal["budget"]
    assert refusal["would_fit"]["shed_peaks"] is True
    assert "shed_peaks = true" in layercast("plan", *options, status=3).stdout
    assert shed_in(layercast.json("plan", *options, "--best-effort")) == [SHED, NONE_SHED]
    enough = ("--set", f"budget={refusal['min_budget']}")
    assert shed_in(layercast.json("plan", *options, *enough)) == [NONE_SHED] * 2


def test_nothing_is_shed_from_the_peak_budget_on(layercast: Program, tmp_path: Path) -> None:
    scenario = match(tmp_path)
    budget = f"budget={layercast.json('plan', scenario)['peak_budget']}"
    done = layercast("plan", scenario, "--set", budget)
    assert "No target is shed." in done.stdout and "is shed" not in done.stderr
    assert shed_in(layercast.json("plan", scenario, "--set", budget)) == [NONE_SHED] * 2


def test_the_text_charts_the_need_and_names_the_segment_that_it_shows(
    layercast: Program, tmp_path: Path
) -> None:
    text = layercast("plan", match(tmp_path), "--segment", 7).stdout
    chart = [line for line in text.splitlines() if " |" in line]
    assert [line.split()[0] for line in chart if line.endswith(" budget")] == ["90"]
    over = {at for line in chart[:3] for at, sign in enumerate(line.split("|")[1]) if sign == "!"}
    assert over == {300 // 28, 1500 // 28} and "each 28 segments" in text
    assert ["near", "segments", "300-301,", "1500", "3", "2"] in map(str.split, text.splitlines())
    assert "The plan of segment 7:" in text and "Peak budget: " in text


def test_steady_video_has_one_budget_and_no_chart(layercast: Program, tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path)
    plan = layercast.json("plan", scenario)
    assert plan["peak_budget"] == plan["min_budget"] and shed_in(plan) == [NONE_SHED] * 2
    assert " |" not in layercast("plan", scenario).stdout


def test_where_nothing_is_promised_nothing_is_needed(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    options = (match(tmp_path), "--set", "group.*.target_layer=0", "--segments", 20)
    assert " |" not in layercast("plan", *options).stdout
    layercast("simulate", *options, "--out", tmp_path / "run")
    browser.open(tmp_path / "run/report.html")
    assert browser.texts("#peaks") == []


def test_segment_changes_only_the_layers_that_are_shown(layercast: Program, tmp_path: Path) -> None:
    scenario = match(tmp_path)
    usual, chosen = (layercast.json("plan", scenario, *more) for more in ((), ("--segment", 7)))
    assert {key for key in usual if usual[key] != chosen[key]} == {"segment", "layers", "schedule"}
    row = (tmp_path / "sizes.csv").read_text().splitlines()[1 + 7].split(",")
    assert [layer["source_packets"] for layer in chosen["layers"]] == [
        (int(size) + 99) // 100 for size in row
    ]
    assert "0 to 1999" in layercast("plan", scenario, "--segment", SEGMENTS, status=2).stderr


def test_video_within_the_headroom_is_kept_and_well_past_it_is_not(
    layercast: Program, tmp_path: Path
) -> None:
    scenario = match(tmp_path)
    headroom = layercast.json("plan", scenario)["video_headroom"]
    head, *rows = (tmp_path / "sizes.csv").read_text().splitlines()
    for share, status in ((0.95, 0), (1.15, 1)):
        grown = [[round(int(size) * share * headroom) for size in row.split(",")] for row in rows]
        (tmp_path / "sizes.csv").write_text("\n".join([head, *(f"{a},{b}" for a, b in grown)]))
        layercast(
            "simulate", scenario, "--best-effort", "--out", tmp_path / f"{share}", status=status
        )


def test_a_run_counts_shed_targets_as_misses_and_its_page_shows_them(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    scenario, run = match(tmp_path), tmp_path / "run"
    plan = layercast.json("plan", scenario)
    done = layercast("simulate", scenario, "--out", run, "--json")
    verdict = json.loads(done.stdout)
    assert NOTE in done.stderr and NOTE in " ".join(verdict["notes"])
    assert shed_in(verdict) == [SHED, NONE_SHED]
    near = verdict["groups"][0]
    assert near["miss_causes"]["not_sent"] + near["shed"]["also_lost"] == 3 * near["phones"]
    assert near["share"] <= 1 - 3 / SEGMENTS

    for screen in (PHONE, DESKTOP):
        browser.open(run / "report.html", screen)
        assert browser.clipped() == []
    assert browser.rows(CARD) == [["near", "75 s and 6 min 15 s", "3", "0.15%", "2"]]
    assert f"by itself {plan['peak_budget']} slots" in browser.text("#peaks")
    assert "Needs up to" in browser.tooltip_at("#peaks .chart svg")
    assert "Predicted for the whole run" in browser.text("main")
    assert f"{int(100 * plan['video_headroom']) / 100:.2f}× its size" in browser.text("main")


def test_the_page_of_an_older_run_has_one_plans_headroom_and_no_guess_at_its_needs(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    run = shutil.copytree(ROOT / "tests/compat/0.3.0/channels", tmp_path / "run")
    layercast("report", run)
    browser.open(run / "report.html")
    assert browser.texts("#peaks") == [] and "Predicted for segment" in browser.text("main")


def test_the_radio_is_not_blamed_for_a_shed_target_even_where_it_lost_the_base(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    scenario, run = match(tmp_path), tmp_path / "run"
    own = ("--set", "coding.packets=[14,70]", "--set", "group.far.target_layer=0")
    (tmp_path / "sizes.csv").write_text("layer1,layer2\n1400,9000\n300,3000\n")
    verdict = layercast.json("simulate", scenario, *own, "--segments", 40, "--out", run, status=1)
    near = verdict["groups"][0]
    assert near["shed"]["also_lost"] > near["miss_causes"]["not_sent"] > 0

    browser.open(run / "report.html")
    _, why, fix = browser.texts(".finding dd")
    assert "did not send the layer that they were promised, in 20 segments" in why
    assert "coding.packets" in fix


def test_a_sweep_has_the_peak_budget_and_what_each_point_sheds(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    out = tmp_path / "sweep"
    options = ("--vary", "budget=90,400", "--simulate", "--phones", 10, "--out", out)
    assert "Peak budget" in layercast("sweep", match(tmp_path), *options).stdout
    rows = table_in(out)
    assert all(90 < int(row["peak_budget"]) < 400 for row in rows)
    assert [row["groups.near.shed_segments"] for row in rows] == ["3", "0"]
    assert [row["groups.near.shed_longest"] for row in rows] == ["2", "0"]

    browser.open(out / "sweep.html")
    assert {"Peak budget", "Target shed"} <= set(browser.texts("option"))
    layercast("report", out / "points/1")
    browser.open(out / "points/1/report.html")
    assert len(browser.texts("#peaks .chart")) == 1


# The width of each box that is filled in one of these colours.
BOX_WIDTHS = """
return [...document.querySelectorAll("svg > path.area")]
  .filter((path) => arguments[0].some((name) => path.style.fill === `var(--${name})`))
  .flatMap((path) => [...path.getAttribute("d").matchAll(/M([\\d.]+),[\\d.]+H([\\d.]+)/g)])
  .map(([, left, right]) => right - left);
"""


def test_no_peak_or_miss_is_too_narrow_to_be_drawn_on_a_phone(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    layercast("simulate", match(tmp_path), "--phones", 20, "--out", tmp_path / "run")
    browser.open(tmp_path / "run/report.html", PHONE)
    for colours in (["warning"], ["heat-2", "heat-3", "heat-4"]):
        widths = browser.run(BOX_WIDTHS, colours)
        assert len(widths) >= 2 and min(widths) >= 1
