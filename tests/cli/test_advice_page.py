"""The report's advice, pasted as its reader would, and replayed under the same events."""

import json
import shlex
from pathlib import Path
from typing import Any

import pytest

from browser import MARKUP, PHONE, Browser
from program import SMALL_CELL, Program, write_scenario

pytestmark = pytest.mark.needs(cores=2)

# Enough outcomes that a plan for 99.5% does not miss 99% by chance.
CROWD = ("--phones", "1000", "--segments", "24")

RAIN = """
segments = 60
budget = 1100
spread_ms = 750
video.layer_kbps = [300, 1000, 2000, 4000]
group = [
  { name = "near", phones = 1000, target_layer = 4, loss = 0.05, burst_ms = 20 },
  { name = "far", phones = 1000, target_layer = 2, loss = 0.3, burst_ms = 100 },
]
event = [{ at_s = 20, for_s = 30, group = "*", loss = 0.3, burst_ms = 100 }]
"""
TRACE = 'trace = { file = "trace.txt", format = "1-is-lost", interval_ms = 3 }'
MODES = SMALL_CELL.replace("packet_bytes = 100\n", "").replace(
    "layer_packets = [10, 30]", "layer_kbps = [32, 128]"
) + "".join(
    f'[[mode]]\nname = "{name}"\npacket_bytes = {size}\n'
    for name, size in (("robust", 50), (f"it's {MARKUP}", 100))
)


def event(channel: str, group: str = "*", at_s: float = 1, for_s: float = 3) -> str:
    return f'[[event]]\nat_s = {at_s}\nfor_s = {for_s}\ngroup = "{group}"\n{channel}\n'


class Follower:
    def __init__(self, layercast: Program, browser: Browser, directory: Path) -> None:
        self.layercast, self.browser, self.directory = layercast, browser, directory

    def advised(self, scenario: str, *options: str, is_long: bool = False) -> list[str]:
        """The words to paste, from the page of a run that broke. A long search may outlast what the
        page gives it on a slow machine, and they then come from `advise`.
        """
        self.command = ("simulate", write_scenario(self.directory, scenario), *options)
        done = self.layercast(*self.command, "--out", self.directory / "a", "--json", status=1)
        self.broken = json.loads(done.stdout)
        self.browser.open(self.directory / "a/report.html", PHONE)
        assert self.browser.clipped() == []
        if is_long and "the search for advice was given up" in done.stderr:
            advice = json.loads(self.layercast("advise", self.directory / "a").stdout)
            return [word for setting in advice["settings"] for word in ("--set", setting)]
        return shlex.split(self.browser.text(".finding pre").replace("\\\n", ""))

    def replayed(self, words: list[str], status: int = 0) -> Any:
        out = self.directory / "b"
        return self.layercast.json(*self.command, *words, "--out", out, status=status)


@pytest.fixture
def follower(layercast: Program, browser: Browser, tmp_path: Path) -> Follower:
    return Follower(layercast, browser, tmp_path)


def test_it_mends_both_groups_that_an_event_struck(follower: Follower) -> None:
    words = follower.advised(RAIN, "--phones", "400")
    assert all(group["share"] < 0.95 for group in follower.broken["groups"])
    (during,) = follower.replayed(words)["channel_events"]
    assert all(0.99 < group["share"] < 1 for group in during["groups"])


def test_it_offers_to_plan_the_event(follower: Follower) -> None:
    follower.advised(SMALL_CELL + event("loss = 0.5"), *CROWD)
    words = shlex.split(follower.browser.text(".finding pre ~ code"))
    assert "event.1.planned=true" in words and "coding.scheme=systematic" not in words
    assert follower.replayed(words)["channel_events"][0]["planned"]


@pytest.mark.parametrize(
    "scenario",
    [
        SMALL_CELL + event("loss = [0.4, 0.6]"),
        SMALL_CELL + event("loss = 0.5\nburst_packets = 8"),
        SMALL_CELL + "burst_ms = 5\n" + event(TRACE),
        SMALL_CELL + event("shared_fades = { loss = 0.5, burst_ms = 20 }"),
        SMALL_CELL + event("loss = 0.3", at_s=0) + event("loss = 0.4\nburst_ms = 10", "far", 2),
        SMALL_CELL.replace("[video]", "[video]\nvariation = 0.2") + event("loss = 0.5"),
        MODES + event("loss = 0.5"),
    ],
    ids=["range", "slots", "trace", "shared", "overlap", "sizes", "modes"],
)
def test_it_holds_through_any_kind_of_event(follower: Follower, scenario: str) -> None:
    (follower.directory / "trace.txt").write_text("1\n1\n1\n0\n0\n1\n0\n1\n0\n0\n0\n" * 3000)
    words = follower.advised(scenario, *CROWD, is_long=TRACE in scenario)
    assert follower.replayed(words)["verdict"] == "kept"


def test_one_advice_answers_a_small_budget_and_an_event(
    follower: Follower, browser: Browser
) -> None:
    scenario = SMALL_CELL + event("loss = 0.6", "far")
    words = follower.advised(scenario, *CROWD, "--set", "budget=36", "--best-effort")
    assert len(browser.texts(".finding")) > len(browser.texts(".finding pre")) == 1
    assert follower.replayed(words)["verdict"] == "kept"


def test_it_names_what_no_budget_mends_and_mends_the_rest(
    follower: Follower, browser: Browser
) -> None:
    scenario = SMALL_CELL + event("loss = 1", "near") + event("loss = 0.6", "far")
    words = follower.advised(scenario, *CROWD)
    assert "No budget is enough for near during event 1," in browser.text(".finding")
    near, far = follower.replayed(words, status=1)["groups"]
    assert near["share"] < 0.99 < far["share"]


def test_it_keeps_a_layer_that_nobody_is_promised(follower: Follower, browser: Browser) -> None:
    scenario = SMALL_CELL.replace("target_layer = 2", "target_layer = 1") + event("loss = 0.8")
    words = follower.advised(scenario, *CROWD)
    assert "gives up" not in browser.text(".finding")
    replayed = follower.replayed(words)
    for before, after in zip(follower.broken["groups"], replayed["groups"], strict=True):
        assert after["outside_events"]["mean_kbps"] > 0.95 * before["outside_events"]["mean_kbps"]
    assert replayed["groups"][0]["outside_events"]["layer_counts"][2] > 0


def test_it_says_what_video_it_gives_up(follower: Follower, browser: Browser) -> None:
    scenario = SMALL_CELL.replace("target_layer = 2", "target_layer = 1")
    words = follower.advised(scenario, *CROWD, "--freeze", "--set", "group.far.loss=0.85")
    assert "It gives up video: layer 2 would never be sent" in browser.text(".finding")
    replayed = follower.layercast.json(
        *(word for word in follower.command if word != "--freeze"),
        *(*words, "--out", follower.directory / "b"),
    )
    assert replayed["groups"][0]["layer_counts"][2] == 0


def test_a_run_that_followed_it_gets_no_setting_again(follower: Follower, browser: Browser) -> None:
    scenario = SMALL_CELL + event("loss = 1", "near") + event("loss = 0.7", "far")
    follower.replayed(follower.advised(scenario, *CROWD), status=1)
    browser.open(follower.directory / "b/report.html")
    assert "No budget is enough for near during event 1." in browser.text(".finding")
    assert browser.texts(".finding pre") == []


@pytest.mark.parametrize(
    "channel",
    ["loss = 0.4", "loss = 0.4\nburst_ms = 20"],
    ids=["independent", "timed"],
)
def test_a_small_crowd_breaks_no_more_often_than_it_says(
    follower: Follower, browser: Browser, channel: str
) -> None:
    seeds, small = 200, ("--phones", "20")
    words = follower.advised(SMALL_CELL + "burst_ms = 5\n" + event(channel, at_s=0), *small)
    risk = browser.data()["advice"]["risk"] or 0.01
    options = ("--vary", f"seed=1:{seeds}:1", "--simulate", "--out", follower.directory / "b")
    points = follower.layercast.json("sweep", *follower.command[1:], *words, *options)["points"]
    assert sum(point["verdict"] == "broken" for point in points) <= 3 + 2 * risk * seeds


def test_visitors_count_in_what_the_phones_got(follower: Follower, browser: Browser) -> None:
    scenario = """
        budget = 53
        segments = 40
        packet_bytes = 100
        video.layer_kbps = [5, 30]
        group = [{ name = "seats", phones = 2000, target_layer = 2, loss = 0.02 },
                 { name = "concourse", phones = 100, target_layer = 1, loss = 0.3 }]
        event = [{ at_s = 10, for_s = 5, group = "concourse", loss = 0.4 }]
        move = [{ at_s = 2, for_s = 38, from = "seats", to = "concourse", share = 0.9 }]
    """
    assert follower.advised(scenario)
    assert "gives up" not in browser.text(".finding")
