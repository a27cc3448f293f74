"""The report, in a real browser."""

import base64
import json
import re
import shlex
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

from browser import DESKTOP, MARKUP, PHONE, Browser, await_that
from program import EXAMPLES, ROOT, SMALL_CELL, Program, write_scenario

pytestmark = pytest.mark.needs(cores=2)

STORED = ROOT / "tests/compat/0.2.0"
LONG_NAME = "Block {}: upper tier of the north-east stand, behind the big screen, " + "x" * 60


class Reader:
    """Makes a report and opens it. Each call gives the run's verdict."""

    def __init__(self, layercast: Program, browser: Browser, directory: Path) -> None:
        self.layercast, self.browser, self.directory = layercast, browser, directory
        self.run = directory / "run"
        self.page = self.run / "report.html"

    def simulated(self, scenario: str, *options: str, status: int = 0) -> Any:
        file = write_scenario(self.directory, scenario)
        verdict = self.layercast.json("simulate", file, *options, "--out", self.run, status=status)
        self.browser.open(self.page)
        return verdict

    def stored(self, name: str, status: int = 0) -> Any:
        shutil.copytree(STORED / name, self.run)
        verdict = self.layercast.json("report", self.run, status=status)
        self.browser.open(self.page)
        return verdict


@pytest.fixture
def reader(layercast: Program, browser: Browser, tmp_path: Path) -> Reader:
    return Reader(layercast, browser, tmp_path)


def test_a_kept_run_says_so_first_and_needs_no_network(reader: Reader, browser: Browser) -> None:
    far = reader.simulated(SMALL_CELL)["groups"][1]
    browser.open(reader.page.rename(reader.directory / "alone.html"))

    assert browser.texts("main > :first-child .badge") == ["kept"]
    assert browser.texts(".finding") == []
    assert len(browser.texts(".chart")) == 8
    assert "Video128 kbit/s" in browser.texts("header .figures > div")
    counts = browser.rows("The counts behind the shares")[1]
    assert counts[:1] + counts[2:5] == ["far", "40", "240", str(far["present"] - far["reached"])]
    assert browser.run("return performance.getEntriesByType('resource')") == []


def test_each_stream_and_place_has_its_row(reader: Reader, browser: Browser) -> None:
    shorter = ["--phones=600", "--segments=8", "--set=move.*.at_s=4", "--set=event.1.at_s=4"]
    text = (EXAMPLES / "three-cameras.toml").read_text()
    groups = reader.simulated(text, *shorter, "--set=stream.*.variation=0")["groups"]
    counts = browser.rows("The counts behind the shares")
    assert len(counts) == len(groups) == 8
    for row, group in zip(counts, groups):
        assert (row[0], row[3]) == (group["name"], f"{group['present']:,}")
    layers = " ".join(row[0] for row in browser.rows("The plan"))
    assert all(name in layers for name in ("main", "goal-cam", "tactics"))
    assert browser.rows("What each event cost")[0][0].endswith("planned")
    visitors = sum(group["visitors"] for group in groups)
    assert f"{visitors} phones moved to concourse" in browser.texts(".chart text")
    strip = browser.texts("[aria-label^='A few slots'] text.strong")
    assert strip == ["main", "goal-cam", "tactics"]
    browser.open(reader.page, PHONE)
    assert browser.clipped() == []


def test_each_stream_costs_what_the_plan_command_says(
    layercast: Program, reader: Reader, browser: Browser
) -> None:
    """Its sizes vary and its event is planned, so no one segment tells."""
    scenario, varying = ROOT / "tests/compat/scenarios/streams.toml", "--set=stream.*.variation=0.3"
    streams = reader.simulated(scenario.read_text(), varying)["streams"]
    planned = layercast.json("plan", scenario, varying)["streams"]
    told = layercast("report", reader.run).stdout
    for own, plan, row in zip(streams, planned, browser.rows("What each stream cost"), strict=True):
        assert own["air_share"] == pytest.approx(plan["air_share"])
        assert row[0] == plan["name"] and abs(float(row[2][:-1]) - 100 * plan["air_share"]) < 0.06
        assert re.search(f"{row[0]} +{row[1]} +{plan['air_share']:.1%} +{row[3]}", told)
    assert 100 < sum(own["mean_slots"] for own in streams) <= 160


def test_the_viewers_delay_is_told_and_no_decode_is_called_latency(
    layercast: Program, reader: Reader, browser: Browser
) -> None:
    delay_ms = reader.stored("absences")["delay_ms"]
    assert delay_ms == 2 * 500 + browser.data()["deadline_ms"]
    assert f"Viewer's delay{delay_ms / 1000:g} s" in browser.texts("header .figures > div")
    told = layercast("report", reader.run).stdout
    assert f"Viewer's delay  at most {delay_ms / 1000:g} s" in told and "Latency" not in told


def test_a_lone_group_is_called_one_and_a_command_names_the_run(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    text = "budget = 20\nsegments = 50\nvideo.layer_packets = [10]\n"
    text += '[[group]]\nname = "stands"\nphones = 100\ntarget_layer = 1\nloss = 0.2\n'
    run = tmp_path / "Jo's 100% run #1"
    layercast("simulate", write_scenario(tmp_path, text), "--out", run)
    browser.open(run / "report.html")
    assert "The group “stands” reached 99." in browser.text("header")
    assert {"SINR", "FEC overhead"} <= set(browser.texts(".terms dt"))
    (command,) = (text for text in browser.texts("code") if "explain" in text)
    assert shlex.split(command)[2] == str(run)


def test_the_budget_that_the_first_screen_advises_keeps_the_promise(
    reader: Reader, browser: Browser
) -> None:
    reader.simulated(SMALL_CELL, "--set", "budget=50", "--best-effort", status=1)
    advice = re.search(r"Raise the budget from 50 to (\d+) slots", browser.text(".finding"))
    assert advice
    for screen in (DESKTOP, PHONE):
        browser.open(reader.page, screen)
        assert browser.bottom_of(".finding") < screen[1]

    shutil.rmtree(reader.run)
    words = browser.text(".finding pre").replace("\\", "").split()
    assert f"budget={advice[1]}" in words
    assert reader.simulated(SMALL_CELL, "--set", "budget=50", *words)["verdict"] == "kept"


def test_loss_is_not_blamed_for_a_layer_that_was_never_sent(
    reader: Reader, browser: Browser
) -> None:
    own = ("--set", "coding.packets=[60,0]", "--best-effort")
    reader.simulated(SMALL_CELL, *own, status=1)
    who, why, fix = browser.texts(".finding dd")
    assert who == "0% for near"
    assert "did not send the layer" in why
    assert "coding.packets" in fix
    assert [row[0] for row in browser.rows("Why phones got no higher")] == ["Not sent not_sent"]
    assert "not sent" in browser.rows("The plan")[1]


def test_a_plan_for_another_channel_is_blamed(
    layercast: Program, reader: Reader, browser: Browser
) -> None:
    bursty = SMALL_CELL + "burst_ms = 150\n"
    reader.simulated(bursty, "--assume-independent", status=1)
    assert "than the planner was told" in browser.text(".finding")
    (advised,) = map(int, re.findall(r"from 90 to (\d+) slots", browser.text(".finding")))
    plan = ("plan", reader.directory / "scenario.toml", "--set")
    # So short a run needs more than the smallest budget for a risk of 1%.
    enough, fewer = (layercast.json(*plan, f"budget={advised * part:.0f}") for part in (1, 0.85))
    assert enough["risk"] <= 0.01 < fewer["risk"]


def test_a_long_run_on_another_channel_is_advised_the_smallest_budget(
    layercast: Program, reader: Reader, browser: Browser
) -> None:
    bursty = SMALL_CELL.replace("segments = 6", "segments = 120") + "burst_ms = 150\n"
    reader.simulated(bursty, "--assume-independent", status=1)
    needed = layercast.json("plan", reader.directory / "scenario.toml", status=3)["min_budget"]
    assert f"from 90 to {needed} slots" in browser.text(".finding")


def test_an_event_is_blamed_and_each_share_is_split_by_it(reader: Reader, browser: Browser) -> None:
    events = "".join(
        f'[[event]]\nat_s = {at}\nfor_s = 2\ngroup = "{group}"\nloss = {loss}\n'
        for at, group, loss in ((1, "near", 0.0001), (5, "far", 0.9))
    )
    verdict = reader.simulated(SMALL_CELL + events, "--segments", "40", status=1)
    who, why, fix = browser.texts(".finding dd")
    assert "with packets that are planned for the events" in fix
    assert who.endswith(" for far")
    assert "event 2 (at 5 s for 2 s)" in why and "event 1" not in why

    _, cost, near, far = browser.rows("What each event cost")
    assert f"more loss. {verdict['channel_events'][1]['phones_missed']} phones in" in cost[1]
    whole, outside, during = (float(far[at].rstrip("%")) for at in (1, 2, 4))
    assert during < 50 < whole < 99 <= outside
    assert near[4].startswith("(")
    stall = verdict["groups"][1]["viewer"]["longest_stall_s"]
    assert stall >= 1.5 and browser.rows("What viewers saw")[1][1] == f"{stall:g} s"


def test_each_fault_has_its_own_cost_and_the_headline_tells_of_absence(
    reader: Reader, browser: Browser
) -> None:
    verdict = reader.stored("absences")
    costs = {row[0].split(" at ")[0]: row[1] for row in browser.rows("What each fault cost")}
    for fault in ("store-2 restarted", "tower-1 killed", "collector-3 paused"):
        assert costs[fault] == "Nothing."
    for fault in ("host-1 killed", "host-2 cut off", "host-3 paused"):
        assert re.match(rf"8 phones in segments \d+–\d+, on {fault[:6]}\. ", costs[fault])
    assert verdict["absent_share"] > 0.1
    assert re.search(r"But \S+% of the outcomes were absent", browser.text(".headline"))


def test_silent_towers_are_blamed_and_a_later_cut_is_not(reader: Reader, browser: Browser) -> None:
    reader.stored("silence", status=1)
    _, why, fix = browser.texts(".finding dd")
    assert why == "No tower was sending: tower-1 paused at 2.2 s and tower-2 paused at 2.2 s."
    assert "Keep one tower running" in fix


def add_faults(run: Path, faults: list[dict[str, object]]) -> None:
    log = json.loads((run / "log.json").read_text())
    log["events"] += faults
    (run / "log.json").write_text(json.dumps(log))


def test_each_trouble_of_the_machines_is_a_finding_with_its_own_faults(
    layercast: Program, reader: Reader, browser: Browser
) -> None:
    shutil.copytree(STORED / "silence", reader.run)
    add_faults(reader.run, [{"at_s": 23, "node": "host-2", "what": "kill", "for_s": 60}])
    with closing(sqlite3.connect(reader.run / "outcomes.db")) as store, store:
        of_the_host = "writer IN (SELECT number FROM writers WHERE host = 1)"
        store.execute(f"DELETE FROM reports WHERE segment BETWEEN 45 AND 49 AND {of_the_host}")
    layercast("report", reader.run, "--write-off", "host-2", status=1)
    browser.open(reader.page)
    assert browser.texts(".finding dd")[1::3] == [
        "No tower was sending: tower-1 paused at 2.2 s and tower-2 paused at 2.2 s.",
        "Their results never arrived, and were written off: host-2 killed at 23 s.",
    ]


def test_a_command_in_a_note_names_the_runs_directory(reader: Reader, browser: Browser) -> None:
    reader.simulated(SMALL_CELL)
    note = "Unreported: 9. `layercast report DIR --write-off HOST` counts them."
    browser.run("showReport(arguments[0])", browser.data() | {"notes": [note]})
    browser.assert_sound()
    assert "DIR" not in browser.text("header") and "`" not in browser.text("header")
    assert f"{reader.run}" in browser.text("header .quiet code")
    assert " --write-off HOST counts them." in browser.text("header")


def test_ten_times_the_faults_make_at_most_ten_times_the_page(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    def page_of(count: int) -> Path:
        run = shutil.copytree(STORED / "silence", tmp_path / str(count))
        pause = {"what": "pause", "for_s": 0.1}
        times = enumerate(2.2 + 4 * at / count for at in range(count - 3))
        add_faults(run, [{"at_s": s, "node": f"tower-{1 + at % 2}", **pause} for at, s in times])
        assert "shared with over 20 other faults" in layercast("report", run, status=1).stdout
        return Path(run / "report.html")

    few, many = page_of(1000), page_of(10_000)
    assert many.stat().st_size < 10 * few.stat().st_size
    browser.open(many)
    assert "Together with over 20 other faults: " in browser.text("#faults tbody tr:first-child")


def test_a_fault_whose_results_are_missing_did_not_cost_nothing(
    layercast: Program, reader: Reader, browser: Browser
) -> None:
    shutil.copytree(STORED / "silence", reader.run)
    with closing(sqlite3.connect(reader.run / "outcomes.db")) as store, store:
        store.execute("DELETE FROM reports WHERE segment >= 2")
    told = layercast("report", reader.run, status=1).stdout
    assert re.search("tower-2: pause +not known", told) and "nothing" not in told
    assert all(
        one["results_missing"] for one in layercast.json("report", reader.run, status=1)["events"]
    )
    browser.open(reader.page)
    costs = {row[0].split(" at ")[0]: row[1] for row in browser.rows("What each fault cost")}
    assert costs["tower-2 paused"] == "Not known: results of that time are missing."


def test_a_page_on_air_claims_no_verdict(reader: Reader, browser: Browser) -> None:
    reader.stored("absences")
    browser.run("showReport({ ...arguments[0], live: true })", browser.data())
    assert "of the outcomes were absent" in browser.text(".headline")
    assert re.findall(".. verdict", browser.text("main")) == ["No verdict"]


def test_missing_results_are_named(reader: Reader, browser: Browser) -> None:
    reader.stored("lost-host", status=1)
    assert browser.texts(".badge") == ["incomplete"]
    assert browser.texts(".finding dd")[0].startswith("host-2 has not reported")


@pytest.mark.parametrize("name", ["air", "binary", "channels", "sparse", "unsent", "written-off"])
def test_a_run_of_an_earlier_release_opens(layercast: Program, reader: Reader, name: str) -> None:
    shutil.copytree(STORED / name, reader.run)
    with layercast.start("report", reader.run) as process:
        first_line = process.communicate()[0].splitlines()[0]
    reader.browser.open(reader.page)
    assert reader.browser.text(".badge") in first_line


def test_the_schedule_shows_a_block_among_its_neighbours(reader: Reader, browser: Browser) -> None:
    reader.simulated(SMALL_CELL, "--set", "spread_ms=500")
    plan = browser.run("return JSON.parse(document.getElementById('data').textContent).plan")
    slots = [sum(kind) for kind in zip(*(part["slots"] for part in plan["schedule"]["parts"]))]
    assert slots[:2] == [layer["packets"] for layer in plan["layers"]]
    assert sum(slots[:3]) == 90 and min(slots[3:]) > 0
    labels = browser.texts("svg text")
    assert {"its own frame", "the next frame", "Earlier segments", "Later segments"} <= set(labels)


def test_each_layer_has_its_mode(reader: Reader, browser: Browser) -> None:
    scenario = SMALL_CELL.replace("packet_bytes = 100\n", "").replace(
        "layer_packets = [10, 30]", "layer_kbps = [16, 128]"
    )
    for name, size in (("robust", 50), (MARKUP, 200)):
        scenario += f'[[mode]]\nname = "{name}"\npacket_bytes = {size}\n'
    reader.simulated(scenario + f'[coding]\nmode = ["robust", "{MARKUP}"]\n')
    modes = [row[1] for row in browser.rows("The plan")]
    assert modes == ["robust, 50 bytes", f"{MARKUP}, 200 bytes"]


def test_the_plan_and_its_headroom_are_those_of_the_plan_command(
    layercast: Program, reader: Reader, browser: Browser
) -> None:
    scenario, options = EXAMPLES / "tight-cell.toml", ("--segments=2",)
    reader.simulated(scenario.read_text(encoding="utf-8"), *options)
    plan = layercast.json("plan", scenario, *options)
    assert max(layer["weight"] for layer in plan["layers"]) > 0
    for layer, row in zip(plan["layers"], browser.rows("The plan"), strict=True):
        xor_code = f"XOR rows of {layer['weight']} and {layer['globals']} dense row"
        assert row[1].startswith(xor_code) == (layer["weight"] > 0)
    for group, row in zip(plan["groups"], browser.rows("What the plan would survive"), strict=True):
        assert 0 <= 100 * group["headroom"]["loss"] - float(row[2].rstrip("%")) < 0.1
        assert 0 <= group["headroom"]["burst_ms"] - float(row[3].split(" ms")[0]) < 1


def test_twenty_long_names_and_sixteen_layers_fit_any_screen(
    reader: Reader, browser: Browser
) -> None:
    scenario = (
        f"segments = 4\npacket_bytes = 20\nbudget = 90\n[video]\nlayer_packets = {[4] * 16}\n"
    )
    for index in range(20):
        scenario += f'[[group]]\nname = "{LONG_NAME.format(index)}"\nphones = 10\n'
        scenario += f"target_layer = {1 + index % 16}\nloss = 0.2\n"
    reader.simulated(scenario, "--best-effort", status=1)
    assert browser.texts(".share bdi") == [LONG_NAME.format(index) for index in range(20)]
    assert LONG_NAME.format(19) in browser.texts("svg text")
    assert browser.clipped() == []

    browser.resize(PHONE)
    await_that(
        lambda: browser.run("return document.querySelector('svg').width.baseVal.value") < 360
    )
    assert browser.clipped() == []
    assert browser.bottom_of(".finding .bad") < PHONE[1]


def test_charts_follow_the_theme_and_print_in_dark_ink(reader: Reader, browser: Browser) -> None:
    reader.simulated(SMALL_CELL)
    light = browser.style("text.strong", "fill")
    browser.emulate("dark")
    assert light != browser.style("text.strong", "fill") == browser.style("h1", "color")
    browser.emulate("dark", "print")
    assert browser.style("text.strong", "fill") == light

    widest = (
        "Math.max(...[...document.querySelectorAll('svg')].map((one) => one.width.baseVal.value))"
    )
    browser.run(f"addEventListener('beforeprint', () => {{ window.printed = {widest}; }})")
    assert base64.b64decode(browser.command("Page.printToPDF")["data"]).startswith(b"%PDF")
    assert browser.run("return window.printed") < 700 < browser.run(f"return {widest}")


def test_names_stay_text(reader: Reader, browser: Browser) -> None:
    scenario = re.sub("Small cell|near|far", lambda name: MARKUP + name[0], SMALL_CELL)
    reader.simulated(scenario, "--set", "budget=42", "--best-effort", status=1)
    assert browser.driver.title == f"{MARKUP}Small cell: broken"
    assert MARKUP in browser.text(".finding")
    assert f"{MARKUP}near" in browser.texts("svg text")
    assert MARKUP in browser.tooltip_at(".measured")
    assert browser.texts("img") == []


def test_a_term_explains_itself_and_no_share_is_rounded_up(
    reader: Reader, browser: Browser
) -> None:
    reader.simulated(SMALL_CELL)
    assert browser.tooltip_at("header .term").startswith("The slots that each segment has.")
    shares = "[1 - 1e-9, 0.989999, 0.29, 1.5e-5, 1, 1 - 2 ** -53]"
    shown = browser.run(f"return {shares}.map((share) => percent(share))")
    assert shown == ["99.99%", "98.99%", "29.00%", "0.001%", "100%", "99.99%"]
    fine = browser.run(f"return {shares}.map(finePercent)")
    assert fine[1:] == ["98.99%", "29.00%", "0.001%", "100%", "99.9999999999%"]


def event(at_s: float, channel: str) -> str:
    return f'[[event]]\nat_s = {at_s}\nfor_s = 1\ngroup = "*"\n{channel}\n'


def test_an_event_after_the_end_struck_nobody(reader: Reader, browser: Browser) -> None:
    reader.simulated(SMALL_CELL + event(60, "loss = 0.9"))
    assert browser.rows("What each event cost")[0][1] == (
        "It lies after the run's end, so it was not tried."
    )
    assert "Event 1" not in browser.texts("svg text")
    assert "Events lower" not in browser.text("main")


def test_headroom_says_that_it_leaves_events_out(reader: Reader, browser: Browser) -> None:
    reader.simulated(SMALL_CELL + event(0.5, "loss = 1"), status=1)
    assert "with the events left out." in browser.text("main")
    assert "Without events, and under this plan, the planner expects every" in browser.text("main")


def test_corruption_is_the_events_doing_and_not_the_hosts(reader: Reader, browser: Browser) -> None:
    lossless = re.sub(r"loss = \[.*", "loss = 0", SMALL_CELL)
    verdict = reader.simulated(lossless + event(0.5, "corrupt = 0.02"), status=1)
    failed = sum(group["miss_causes"]["failed"] for group in verdict["groups"])
    assert verdict["channel_events"][0]["missed"] == failed
    _, why, fix = browser.texts(".finding dd")
    assert "event 1 (at 0.5 s for 1 s). At other times they reached 100%. Corrupted" in why
    assert "hosts" not in fix
    assert "with 2% of the packets corrupted." in browser.rows("What each event cost")[0][1]


def test_an_events_strength_is_that_of_its_worst_mode(reader: Reader, browser: Browser) -> None:
    scenario = SMALL_CELL.replace("packet_bytes = 100\n", "").replace(
        "layer_packets = [10, 30]", "layer_kbps = [16, 64]"
    )
    for name, size in (("robust", 100), ("fast", 200)):
        scenario += f'[[mode]]\nname = "{name}"\npacket_bytes = {size}\n'
    scenario += '[coding]\nmode = ["robust", "robust"]\n'
    reader.simulated(scenario + event(0.5, "mode_loss = { fast = 0.5 }"))
    assert "up to 50% more loss" in browser.rows("What each event cost")[0][1]


def test_the_predicted_line_meets_what_phones_get_at_high_loss(
    layercast: Program, reader: Reader, browser: Browser
) -> None:
    scenario, options = EXAMPLES / "bad-day.toml", ("--phones", "400", "--segments", "20")
    reader.simulated(scenario.read_text(encoding="utf-8"), *options)
    line = [point["mean_kbps"] for point in browser.data()["groups"][1]["curve"]]
    assert line[8:] == sorted(line[8:], reverse=True)
    for step in (11, 14):
        frozen = ("--freeze", "--set", f"group.back.loss={step / 20}", "--json")
        out = reader.directory / str(step)
        with layercast.start("simulate", scenario, *options, *frozen, "--out", out) as process:
            back = json.loads(process.communicate()[0])["groups"][1]
        assert line[step] == pytest.approx(back["mean_kbps"], rel=0.06)


def test_a_fault_counts_the_misses_of_the_groups_that_it_does_not_name(
    reader: Reader, browser: Browser
) -> None:
    reader.stored("silence", status=1)
    report = browser.data()
    cost = next(fault["cost"] for fault in report["events"] if fault["cost"])
    cost["groups"] = [{**cost["groups"][0], "name": f"g{at}", "missed": 80} for at in range(6)]
    browser.run("showReport(arguments[0])", report)
    assert "80 in g2 and 240 in 3 other groups." in browser.text("#faults")


def in_doubt(report: Any, doubted: int, off_air: int) -> Any:
    """The report, as if its first group had only these misses, and the other none."""
    misses: list[dict[str, int]] = [{"in_doubt": doubted, "off_air": off_air}, {}]
    for group, causes in zip(report["groups"], misses):
        reached = group["present"] - sum(causes.values())
        group.update(miss_causes=causes, reached=reached, share=reached / group["present"])
    return report


def test_misses_in_doubt_neither_break_a_promise_nor_hide_what_did(
    reader: Reader, browser: Browser
) -> None:
    reader.simulated(SMALL_CELL)
    report = in_doubt(browser.data(), 100, 0)
    report.update(verdict="incomplete", reasons=["In doubt."], reason_kinds=["in_doubt"])
    browser.run("showReport(arguments[0])", report)
    browser.assert_sound()
    assert browser.text(".headline") == "Some misses are in doubt, so there is no verdict."
    who, why, _ = browser.texts(".finding dd")
    assert who == "In doubt." and "nothing can tell" in why

    report = in_doubt(browser.data(), 100, 3)
    report.update(verdict="broken", reasons=["Short."], reason_kinds=["short_group"])
    browser.run("showReport(arguments[0])", report)
    assert browser.texts(".finding dd")[1] == "No tower was sending."


def test_a_rehearsal_says_how_far_it_rests_on_absences(reader: Reader, browser: Browser) -> None:
    reader.simulated(SMALL_CELL)
    report = browser.data() | {"simulated": False}
    browser.run("showReport(arguments[0])", report)
    assert "needs no excuse" in browser.text("header")
    assert "With replays" not in browser.texts("th")

    report["needs_excuses"] = True
    for group, share in zip(report["groups"], (0.9975, 0.9925)):
        group.update(replayed_share=share, share_of_scheduled=share - 0.08)
    browser.run("showReport(arguments[0])", report)
    browser.assert_sound()
    assert "counted as misses: the lowest share is then 91.25%" in browser.text("header")
    assert "With those replayed, the lowest share is 99.25%" in browser.text("header")
    assert "With replays" in browser.texts("th") and "99.75%" in browser.texts("td")

    report.update(verdict="incomplete", reasons=["Flattered."], reason_kinds=["short_replay"])
    browser.run("showReport(arguments[0])", report)
    browser.assert_sound()
    assert "only without the absent phones" in browser.text(".headline")


def test_the_page_says_who_stood_in_for_whom(reader: Reader, browser: Browser) -> None:
    reader.simulated(SMALL_CELL)
    pairs = [
        {"host": "host-1", "for": "host-3", "segments": [[1, 3]], "outcomes": 700},
        {"host": "host-2", "for": "host-3", "segments": [[2, 4]], "outcomes": 500},
        {"host": "host-1", "for": "host-4", "segments": [[7, 9]], "outcomes": 30},
    ]
    report = browser.data() | {"simulated": False, "stood_in": 1230, "stand_ins": pairs}
    browser.run("showReport(arguments[0])", report)
    browser.assert_sound()
    assert "host-1 and host-2 stood in for host-3 and host-4" in browser.text("header")
    assert "|host-3|host-1 and host-2|segments 1–3|1,200|" in "|".join(browser.texts("td"))

    browser.run("showReport(arguments[0])", report | {"live": True, "segments_judged": 9})
    assert "Now standing in: host-1, for host-4." in browser.text("header")


def test_the_live_page_says_what_it_waits_for_after_the_last_segment(
    reader: Reader, browser: Browser
) -> None:
    reader.simulated(SMALL_CELL)
    pairs = [{"host": "host-1", "for": "host-2", "segments": [[2, 6]], "outcomes": 200}]
    live = {"simulated": False, "live": True, "stood_in": 200, "stand_ins": pairs}
    browser.run("showReport(arguments[0])", browser.data() | live | {"segments_judged": 6})
    header = browser.text("header")
    assert browser.texts(".badge") == ["awaiting reports"] and "on air" not in browser.driver.title
    assert "has ended, and the run waits for the last reports of host-2" in header
    assert "Now standing in" not in header


def test_a_run_with_no_log_does_not_count_its_restarts(
    layercast: Program, reader: Reader, browser: Browser
) -> None:
    shutil.copytree(STORED / "absences", reader.run)
    (reader.run / "log.json").unlink()
    assert "unknown for nodes" in layercast("report", reader.run).stdout
    browser.open(reader.page)
    assert "Restartsunknown" in browser.texts(".figures > div")


def test_no_sentence_speaks_for_the_phones_outside_coverage(
    layercast: Program, reader: Reader, browser: Browser
) -> None:
    for name, fate in (("good", 0), ("dead", 1)):
        (reader.directory / f"{name}.txt").write_text(f"{1 - fate}\n" + f"{fate}\n" * 20_000)
    spots = 'trace = { file = ["good.txt", "dead.txt"], format = "1-is-lost", interval_ms = 3 }'
    scenario = SMALL_CELL.replace("loss = [0.30, 0.40]", f"coverage = 0.5\n{spots}")
    verdict = reader.simulated(scenario + event(0.5, "loss = 0.001"))
    outside = verdict["groups"][1]["outside_coverage"]["phones"]
    assert browser.texts("header p")[:3] == [
        "Every group of phones within coverage got the promised video quality at least 99% of the "
        "time.",
        "No phone within coverage that was present missed it once.",
        f"The {outside} phones outside coverage got their group's target 0% of the time.",
    ]
    assert "No phone within coverage missed the target" in browser.text("#events")
    assert "How many phones within coverage missed their target" in browser.texts("h3")
    printed = layercast("report", reader.run).stdout
    assert "no phone within coverage missed its target" in printed
    assert f"leave out {outside} phones outside coverage" in printed


def test_scattered_misses_are_counted_in_segments(reader: Reader, browser: Browser) -> None:
    fades = "shared_fades = { loss = 0.3, burst_ms = 500 }"
    scenario = f'{SMALL_CELL}[[event]]\nat_s = 0\nfor_s = 30\ngroup = "*"\n{fades}\n'
    options = ("--segments=120", "--set=spread_ms=0", "--set=promise=0.1")
    ranges = reader.simulated(scenario, *options)["channel_events"][0]["missed_segments"]
    segments = [segment for begin, end in ranges for segment in range(begin, end)]
    assert 4 < len(ranges) < len(segments)
    told = f"in {len(segments)} segments between {segments[0]} and {segments[-1]} missed"
    assert told in browser.text("#events")


def fault(at_s: float) -> str:
    return f'[[fault]]\nat_s = {at_s}\naction = "pause"\nnode = "collector-3"\nfor_s = 0.1\n'


@pytest.mark.parametrize(
    "extra, untried",
    [
        (fault(0.5) + fault(1), "2 faults were not tried"),
        (event(60, "loss = 0.9") + event(0, "loss = 0.001"), "1 event was not tried"),
        (fault(0.5) + event(60, "loss = 0.9"), "1 fault and 1 event were not tried"),
    ],
    ids=["faults", "event", "both"],
)
def test_a_verdict_is_not_green_beside_what_it_did_not_try(
    layercast: Program, reader: Reader, browser: Browser, extra: str, untried: str
) -> None:
    assert reader.simulated(SMALL_CELL + extra)["verdict"] == "kept"
    assert browser.text(".headline").endswith(f"of the time. But {untried}.")
    assert browser.texts("header.kept") == []
    assert layercast("report", reader.run).stdout.startswith(f"Small cell: kept, but {untried}\n")


def test_a_rehearsal_tried_only_the_faults_that_struck(
    layercast: Program, reader: Reader, browser: Browser
) -> None:
    reader.stored("absences")
    assert "not tried" not in browser.text("header")
    log = json.loads((reader.run / "log.json").read_text())
    log["events"] = [struck for struck in log["events"] if struck["node"] != "tower-1"]
    (reader.run / "log.json").write_text(json.dumps(log))
    assert layercast.json("report", reader.run)["headline"].endswith("1 fault was not tried")
    browser.open(reader.page)
    assert browser.text(".headline").endswith("Also, 1 fault was not tried.")


@pytest.mark.parametrize("peaks, is_hopeless", [(1, False), (3, True)])
def test_no_signal_is_good_enough_only_where_shedding_alone_breaks_the_promise(
    reader: Reader, browser: Browser, peaks: int, is_hopeless: bool
) -> None:
    (reader.directory / "sizes.csv").write_text("9000\n" * peaks + "1000\n" * (100 - peaks))
    scenario = (
        'budget = 15\npacket_bytes = 100\nvideo.sizes = "sizes.csv"\n'
        '[[group]]\nname = "all"\nphones = 200\ntarget_layer = 1\nloss = 0.1\n'
    )
    group = reader.simulated(scenario, "--best-effort", status=1)["groups"][0]
    assert group["shed"]["segments"] == peaks
    why = browser.texts(".finding dd")[1]
    assert "did not send the layer" in why
    assert ("No signal would have been good enough" in why) == is_hopeless

    shutil.rmtree(reader.run)
    perfect = ("--best-effort", "--freeze", "--set", "group.all.loss=0")
    reader.simulated(scenario, *perfect, status=int(is_hopeless))


def test_a_prediction_below_the_shares_is_drawn_at_its_value(
    reader: Reader, browser: Browser
) -> None:
    reader.simulated(SMALL_CELL)
    report = browser.data()
    for group, predicted in zip(report["groups"], (0.3, 0.8)):
        group["predicted"] = predicted
    browser.run("showReport(arguments[0])", report)
    crosses = "[...document.querySelectorAll('.share circle + path')]"
    lower, higher = browser.run(f"return {crosses}.map((cross) => cross.getBBox().x)")
    assert lower < higher


def test_a_group_with_no_target_is_not_said_to_have_missed_none(
    layercast: Program, reader: Reader, browser: Browser
) -> None:
    dead = '[[group]]\nname = "dead"\nphones = 10\ntarget_layer = 0\nloss = 1\n'
    reader.simulated(SMALL_CELL + dead + event(0.5, "loss = 1").replace("*", "dead"))
    assert browser.text(".headline").startswith("Every group of phones that had a target got")
    strips = browser.texts("[aria-label^='The share of each group that missed'] text")
    assert "far" in strips and "dead" not in strips
    assert "Those phones had no target." in browser.text("#events")
    assert "it struck no group that has a target" in layercast("report", reader.run).stdout


def test_visitors_are_counted_beside_the_phones(reader: Reader, browser: Browser) -> None:
    verdict = reader.simulated(
        SMALL_CELL, '--set=move=[{at_s=0.5,for_s=1,from="near",to="far",share=0.5}]'
    )
    assert verdict["groups"][1]["visitors"] > 1
    cell = browser.rows("The counts behind the shares")[1][2]
    assert cell.split() == ["40", "+", str(verdict["groups"][1]["visitors"]), "visitors"]


def test_a_capped_rate_says_that_it_is_cut(reader: Reader, browser: Browser) -> None:
    reader.simulated(SMALL_CELL, "--set=video.capped=true", "--set=budget=65")
    assert any("Video, cut to the cap" in text for text in browser.texts("header .figures > div"))


def test_no_decode_has_more_to_spare_than_the_margin(reader: Reader, browser: Browser) -> None:
    reader.simulated(SMALL_CELL, "--set=deadline_ms=1000", "--set=spread_ms=400")
    quantiles = "median", "p99", "p999", "max"
    times = {"decode_ms": dict.fromkeys(quantiles, 1), "latency_ms": dict.fromkeys(quantiles, 30)}
    script = "return deadlineParts(JSON.parse(arguments[0]))[1].textContent"
    assert re.search(
        r"had 570\sms to spare", browser.run(script, json.dumps(browser.data() | times))
    )
