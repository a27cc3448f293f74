"""The page of a sweep, in a real browser."""

import csv
import math
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import pytest

from browser import MARKUP, PHONE, Browser
from program import ROOT, SMALL_CELL, Program, write_scenario

pytestmark = pytest.mark.needs(cores=2)

FORMULA = '=1+1; "süd"'
SERIES = "section:first-of-type .series"


@pytest.fixture(scope="module")
def grid(layercast: Program, tmp_path_factory: pytest.TempPathFactory) -> tuple[Path, Any]:
    """A page, and what `sweep --json` said."""
    out = tmp_path_factory.mktemp("sweep")
    text = SMALL_CELL.replace("Small cell", MARKUP).replace('"near"', f"'{FORMULA}'")
    varied = ("--vary", "budget=70,80,90", "--vary", "coding.scheme=plain,systematic")
    options = ("--simulate", "--compare", "--assume-independent", "--out", out)
    return out / "sweep.html", layercast.json("sweep", write_scenario(out, text), *varied, *options)


def test_it_shows_its_options_and_names_stay_text(grid: tuple[Path, Any], browser: Browser) -> None:
    browser.open(grid[0], PHONE)
    assert browser.texts("h1") == [MARKUP]
    assert "--assume-independent" in browser.text(".options")
    assert len(browser.rows("Points")) == 6
    assert browser.texts("img") == browser.clipped() == []


def test_every_choice_draws(grid: tuple[Path, Any], browser: Browser) -> None:
    browser.open(grid[0])
    browser.choose("Against", "coding.scheme")
    browser.choose("budget", "80")
    choices = browser.texts("[name=Plot] option")
    assert {"Smallest budget", "Air rate", "Longest stall", "Packets sent"} <= set(choices)
    assert [choice for choice in choices if not choice[0].isupper()] == []
    for index, choice in enumerate(choices):
        menu = "document.getElementsByName('Plot')[0]"
        browser.run(f"{menu}.selectedIndex = {index}; {menu}.dispatchEvent(new Event('change'))")
        assert browser.texts("h2")[0] == f"{choice} against coding.scheme"
        browser.assert_sound()


def test_a_plot_is_saved_as_its_exact_figures(
    grid: tuple[Path, Any], browser: Browser, tmp_path: Path
) -> None:
    browser.open(grid[0])
    browser.choose("Plot", "Share on target")
    browser.choose("coding.scheme", "plain")
    with browser.download("Save CSV", tmp_path / "saved").open(encoding="utf-8") as file:
        rows = list(csv.DictReader(file))

    plain = [point for point in grid[1]["points"] if point["values"]["coding.scheme"] == "plain"]
    groups = [group for point in plain for group in point["groups"]]
    assert [row["groups"] for row in rows] == [f"'{FORMULA}", "far"] * 3
    for field in ("predicted", "measured"):
        assert [float(row[field]) for row in rows] == [group[field] for group in groups]


def test_a_plot_is_saved_as_a_picture_that_stands_alone(
    grid: tuple[Path, Any], browser: Browser, tmp_path: Path
) -> None:
    browser.open(grid[0])
    browser.choose("Plot", "Share on target")
    light = browser.download("Save SVG", tmp_path / "light").read_text(encoding="utf-8")
    browser.emulate("dark")
    assert browser.download("Save SVG", tmp_path / "dark").read_text(encoding="utf-8") == light

    words = "".join(ElementTree.fromstring(light).itertext())
    for part in (MARKUP, f"{FORMULA}, coding.scheme = plain", "--assume-independent"):
        assert part in words
    assert "var(" not in light


def test_no_two_series_look_alike_and_no_tooltip_rounds_a_share_up(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    varied = ("--vary", "group.far.loss=0.2,0.3", "--vary", "budget=90:145:5")
    found = layercast.json("sweep", write_scenario(tmp_path), *varied, "--out", tmp_path)
    browser.open(tmp_path / "sweep.html")
    browser.choose("Plot", "Share on target")
    looks = browser.run(
        "return [...document.querySelectorAll(arguments[0])].map((series) =>"
        " series.lastChild.style.fill + series.lastChild.getAttribute('d'))",
        SERIES,
    )
    assert len(set(looks)) == len(looks) == 24

    browser.choose("budget", "90")
    assert 0.99995 < found["points"][0]["groups"][0]["predicted"] < 1
    assert "Predicted: 99.99" in browser.tooltip_at(f"{SERIES} .predicted", 0)


@pytest.mark.parametrize(
    "extra, options, belief",
    [
        ("", ["--assume-independent"], "there are no bursts"),
        ("", ["--freeze"], "the channels are those of the file"),
        ('[[event]]\nat_s = 0\nfor_s = 9\ngroup = "*"\nloss = 0.7\n', [], "no event strikes"),
    ],
)
def test_a_budget_that_rests_on_a_belief_says_so(
    layercast: Program,
    browser: Browser,
    tmp_path: Path,
    extra: str,
    options: list[str],
    belief: str,
) -> None:
    varied = ("--vary", f"group.far.burst_ms={0 if extra else 400}", "--simulate", *options)
    scenario = write_scenario(tmp_path, SMALL_CELL + extra)
    sentence = f"only the planner's belief: it was told that {belief}."
    assert sentence in layercast("sweep", scenario, *varied, "--out", tmp_path).stdout
    browser.open(tmp_path / "sweep.html")
    point = dict(zip(browser.texts("th"), browser.rows("Points")[0]))
    assert (point["Believed enough"], point["Verdict"]) == ("yes", "broken")
    for part in ("header", "section:first-of-type", "section:last-of-type"):
        assert sentence in browser.text(part)


def test_zeros_have_a_line_below_a_logarithmic_scale(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    varied = ("--vary", "spread_ms=0,10,100")
    layercast("sweep", write_scenario(tmp_path), *varied, "--out", tmp_path)
    browser.open(tmp_path / "sweep.html")
    assert "belie" not in browser.text("main")
    browser.choose("Plot", "Spread")
    browser.choose("Scale", "logarithmic")
    assert browser.run("return document.activeElement.name") == "Scale"
    assert "Zeros lie on a line of their own" in browser.text("section:first-of-type")
    assert browser.texts("section:first-of-type svg text")[:2] == ["0", "10"]
    assert browser.bottom_of(f"{SERIES} .predicted") > 30 + browser.bottom_of(
        f"{SERIES} .predicted ~ .predicted"
    )
    assert "Predicted: 0 ms" in browser.tooltip_at(f"{SERIES} .predicted", 0)


def test_the_mean_received_is_the_measured_one(grid: tuple[Path, Any], browser: Browser) -> None:
    browser.open(grid[0])
    headings = browser.texts("section:last-of-type thead th")
    for heading, field in (
        ("Mean predicted", "mean_kbps"),
        ("Mean received", "measured_mean_kbps"),
    ):
        shown = [row[headings.index(heading)] for row in browser.rows("Points")]
        figures = [
            browser.run("return figure(arguments[0])", one[field]) for one in grid[1]["points"]
        ]
        assert shown == [f"{figure} kbit/s" for figure in figures]


def test_a_share_is_drawn_at_its_nines_however_many(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    scenario = write_scenario(
        tmp_path,
        'budget = 30\nvideo.layer_packets = [10]\ncoding.scheme = "systematic"\n'
        '[[group]]\nname = "all"\nphones = 10\ntarget_layer = 1\nloss = 0.1\n',
    )
    found = layercast.json("sweep", scenario, "--vary", "coding.packets=15:27:3", "--out", tmp_path)
    nines = [-math.log10(1 - point["groups"][0]["predicted"]) for point in found["points"]]
    assert nines[0] < 7 < nines[-2] < nines[-1]
    browser.open(tmp_path / "sweep.html")
    browser.choose("Plot", "Share on target")
    heights = browser.run(
        "return [...document.querySelectorAll(arguments[0])]"
        ".map((marker) => marker.transform.baseVal[0].matrix.f)",
        f"{SERIES} .predicted",
    )
    step = (heights[1] - heights[0]) / (nines[1] - nines[0])
    assert heights == pytest.approx([heights[0] + step * (at - nines[0]) for at in nines], abs=0.1)
    assert any(label.endswith(" nines") for label in browser.texts("svg text"))


def test_every_prediction_says_that_it_leaves_events_out(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    event = '[[event]]\nat_s = 0\nfor_s = 9\ngroup = "*"\nloss = 0.7\n'
    options = ("--vary", "budget=80,90", "--simulate", "--compare", "--out", tmp_path)
    caveat = "Predictions leave the events out"
    scenario = write_scenario(tmp_path, SMALL_CELL + event)
    assert caveat in layercast("sweep", scenario, *options).stdout
    browser.open(tmp_path / "sweep.html")
    assert {card.count(caveat) for card in browser.texts("section")} == {1}
    browser.choose("Plot", "Share on target")
    saved = browser.download("Save SVG", tmp_path / "saved").read_text(encoding="utf-8")
    words = "".join(ElementTree.fromstring(saved).itertext())
    assert f"{caveat}, and measurements count them." in words


def test_layers_go_by_their_streams_and_too_small_a_budget_is_marked(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    scenario = ROOT / "tests/compat/scenarios/streams.toml"
    found = layercast.json("sweep", scenario, "--vary", "budget=70,160", "--out", tmp_path)
    assert [point["feasible"] for point in found["points"]] == [False, True]
    with (tmp_path / "sweep.csv").open() as file:
        assert next(csv.DictReader(file))["layers.3.stream"] == "goal"
    browser.open(tmp_path / "sweep.html")
    browser.choose("Plot", "Packets sent")
    names = ["main 1", "main 2", "goal 1", "goal 2"]
    with browser.download("Save CSV", tmp_path / "csv").open() as file:
        rows = [(row["layers"], row["feasible"]) for row in csv.DictReader(file)]
    assert rows == [(name, feasible) for feasible in ("false", "true") for name in names]
    picture = ElementTree.parse(browser.download("Save SVG", tmp_path / "svg"))
    assert {*names, "Budget too small"} <= set(picture.getroot().itertext())
    assert len(picture.findall(".//*[@class='series']/*[@class='cross']")) == len(names)


def test_a_hidden_series_frees_the_axis_and_a_refresh_keeps_all_choices(
    grid: tuple[Path, Any], browser: Browser, tmp_path: Path
) -> None:
    def highest_mark() -> int:
        marks = [text.replace(",", "") for text in browser.texts("section:first-of-type svg text")]
        return max(int(mark) for mark in marks if mark.isdigit())

    browser.open(grid[0])
    browser.choose("Plot", "Rivals' smallest budget")
    browser.choose("Scale", "linear")
    browser.choose("coding.scheme", "plain")
    before, series = highest_mark(), len(browser.texts(SERIES))
    browser.driver.find_element("xpath", "//*[@class='entry toggles'][.='unicast']").click()
    assert highest_mark() < before / 2 and len(browser.texts(SERIES)) == series - 1
    assert "unicast" not in browser.download("Save SVG", tmp_path / "saved").read_text("utf-8")

    shown = browser.text("section")
    browser.driver.refresh()
    browser.assert_sound()
    assert browser.text("section") == shown
    browser.driver.find_element("xpath", "//button[.='Show all series']").click()
    assert highest_mark() == before


def entry(browser: Browser, name: str) -> Any:
    """In the first plot."""
    return browser.driver.find_element("xpath", f"//section[1]//*[@role='button'][.='{name}']")


def test_a_name_hides_just_its_own_series_by_pointer_or_by_key(
    grid: tuple[Path, Any], browser: Browser
) -> None:
    browser.open(grid[0])
    browser.choose("Plot", "Share on target")
    entry(browser, "far, coding.scheme = plain").click()
    assert len(browser.texts(SERIES)) == 3

    browser.run("arguments[0].focus()", entry(browser, "far, coding.scheme = plain"))
    for key, series in ("Enter", 4), ("Tab", 4), (" ", 3):
        browser.press(key)
        assert len(browser.texts(SERIES)) == series
    assert entry(browser, "far, coding.scheme = plain").get_attribute("aria-pressed") == "true"


def test_a_hidden_setting_leaves_all_plots_and_a_figure_names_the_one_that_is_left(
    grid: tuple[Path, Any], browser: Browser, tmp_path: Path
) -> None:
    browser.open(grid[0])
    browser.choose("Plot", "Smallest budget")
    entry(browser, "coding.scheme = plain").click()
    picture = ElementTree.parse(browser.download("Save SVG", tmp_path / "saved"))
    assert "coding.scheme = systematic" in set(picture.getroot().itertext())
    browser.choose("Plot", "Share on target")
    assert len(browser.texts(SERIES)) == 2


def test_too_few_packets_are_not_called_too_small_a_budget(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    varied = "--vary", "coding.packets=[10,30],[35,50]"
    found = layercast.json("sweep", write_scenario(tmp_path), *varied, "--out", tmp_path)
    assert [point["feasible"] for point in found["points"]] == [False, True]
    browser.open(tmp_path / "sweep.html")
    assert "Too few packets" in browser.text("section")
    assert "Budget too small" not in browser.text("main")
    assert [row[1] for row in browser.rows("Points")] == ["yes, but too few packets", "yes"]


def test_a_rival_that_breaks_the_promise_is_not_feasible(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    scenario = write_scenario(tmp_path, SMALL_CELL + "burst_ms = 100\n")
    varied = "--vary", "budget=90,95", "--compare"
    found = layercast.json("sweep", scenario, *varied, "--out", tmp_path)
    rival = next(one for one in found["points"][0]["compare"] if one["name"] == "independent-loss")
    assert rival["min_budget"] <= 90 and rival["worst_success"] < 0.99
    browser.open(tmp_path / "sweep.html")
    browser.choose("Plot", "Rivals' worst phone")
    with browser.download("Save CSV", tmp_path / "csv").open() as file:
        short = [row for row in csv.DictReader(file) if float(row["worst_success"] or 1) < 0.99]
    assert {row["feasible"] for row in short} == {"false"}
