"""A sweep's rows are those of its points."""

import csv
import json
import shutil
import subprocess
import time
from pathlib import Path

from cases.harness.case import (
    NOT_HERE,
    PROGRAM,
    TMP,
    UNSURE,
    conclude,
    finish,
    need,
    wait_for,
    write,
)
from cases.harness.commands import as_json, call, new_directory
from cases.harness.library import SMALL
from cases.harness.tables import ask
from cases.marks import case


@case("J250")
def test_a_sweep_says_when_no_group_limits_the_budget():
    """Where no group limits the budget, a sweep says so as `plan` does."""
    group = '[[group]]\nname = "stand"\nphones = 10\ntarget_layer = 0\nloss = 0.1\n'
    scenario = write("s.toml", f"budget = 100\nspread_ms = 0\n[video]\nlayer_kbps = [100]\n{group}")
    plan = ask("plan", scenario)["limiting_group"]
    points = ask("sweep", scenario, "--vary", "budget=100,110", "--out", TMP / "out")["points"]
    swept = points[0]["limiting_group"]
    conclude(swept == plan, f"limiting_group is {swept!r} in the sweep, and {plan!r} in the plan")


@case("L18", cores=2)
def test_a_sweep_answers_for_the_inputs_at_its_start():
    """A sweep must answer for the inputs that it checked at its start, even if the files are
    edited meanwhile.
    """

    def sweep(out, sign, new_text, *words):
        """The status and points of a sweep whose scenario is saved anew, in one step, once
        `sign` exists.
        """
        Path("s.toml").write_text(SMALL)
        run = subprocess.Popen(
            [PROGRAM, "sweep", "s.toml", *words, "--threads", "1", "--out", out, "--json"],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        while not Path(out, sign).exists() and run.poll() is None:
            time.sleep(0.005)
        time.sleep(0 if sign else 0.02)
        Path("new.toml").write_text(new_text)
        Path("new.toml").replace("s.toml")
        if Path(out, "sweep.csv").exists():
            raise RuntimeError("the sweep ended before the edit")
        points = json.loads(run.communicate(timeout=100)[0]).get("points", [])
        return run.returncode, [(point["min_budget"], point.get("verdict")) for point in points]

    planned = "--vary", "seed=1:8:1"
    simulated = "--vary", "seed=1:4:1", "--simulate", "--phones", "10000"
    controls = sweep("a", "", SMALL, *planned), sweep("b", "points/1", SMALL, *simulated)
    cases = (
        sweep("c", "", SMALL.replace("[0.2, 0.3]", "[0.02, 0.03]"), *planned),
        sweep("d", "points/1", SMALL.replace("[0.2, 0.3]", "[0.8, 0.9]"), *simulated),
    )
    if any(status != 0 or len(set(points)) != 1 for status, points in controls):
        finish(UNSURE, f"the controls gave {controls}")
    finish(
        int(any(case != control and case[0] != 2 for case, control in zip(cases, controls))),
        (
            f"(min_budget, verdict) by seed: {cases[0][1]} and {cases[1][1]}; with no change, all"
            f" are {controls[0][1][0]} and {controls[1][1][0]}"
        ),
    )


@case("L61", cores=2)
def test_a_groups_name_is_no_formula_in_the_pages_csv():
    """A group's name must be no formula in the sweep page's CSV, where spreadsheets split at
    `;`.
    """
    try:
        from selenium import webdriver
    except ImportError:
        webdriver = None
    if not (webdriver and shutil.which("chromium") and shutil.which("chromedriver")):
        finish(NOT_HERE, "needs selenium, chromium and chromedriver")

    scenario = write("s.toml", SMALL.replace('"far"', '"north;=1+1;"'))
    need(
        call("sweep", scenario, "--vary=budget=200,300", "--out=study").returncode == 0, "no sweep"
    )
    need(";'=1+1" in (TMP / "study/sweep.csv").read_text(), "sweep.csv does not guard the name")
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for option in "--headless=new", "--no-sandbox":
        options.add_argument(option)
    service = webdriver.chrome.service.Service(shutil.which("chromedriver"))
    with webdriver.Chrome(options=options, service=service) as chrome:
        chrome.get((TMP / "study/sweep.html").as_uri())
        saving = {"behavior": "allow", "downloadPath": str(TMP)}
        chrome.execute_cdp_cmd("Page.setDownloadBehavior", saving)
        chrome.find_element("xpath", '//option[.="Share on target"]').click()
        chrome.find_element("xpath", '//button[.="Save CSV"]').click()
        saved = TMP / "share-on-target-against-budget.csv"
        need(wait_for(lambda: saved.exists() and saved.stat().st_size, 120), "nothing was saved")
    row = saved.read_text().splitlines()[-1]
    conclude(";=" not in row, row)


@case("L9")
def test_a_row_names_the_values_of_its_point():
    """A row of sweep.csv must name the values that its point had, or the sweep must be refused."""

    def wrong_rows(out, key, *words):
        """Of the group `near`: what the row says of `key`, and what the point's stored run has."""
        status = call(
            "sweep", "s.toml", "--segments", 1, "--simulate", "--out", out, *words
        ).returncode
        if status == 2:
            return []
        wrong = []
        for number, row in enumerate(csv.DictReader(Path(out, "sweep.csv").open()), 1):
            used = json.loads(Path(out, f"points/{number}/run.json").read_text())["scenario"][
                "group"
            ][0][key]
            used = used[1] if isinstance(used, list) else used
            if float(row[f"group.near.{key}"]) != used:
                wrong.append(
                    f"near.{key} is {row[f'group.near.{key}']} in the row, and {used} in the run"
                )
        return wrong

    Path("s.toml").write_text(SMALL)
    one, every = ("--vary", "group.near.loss=0.01,0.3"), ("--vary", "group.*.loss=0.1,0.2")
    phones = ("--vary", "group.near.phones=10,1000")
    if wrong_rows("control1", "loss", *every, *one) or wrong_rows("control2", "phones", *phones):
        finish(UNSURE, "the control failed")
    wrong = wrong_rows("loss", "loss", *one, *every) + wrong_rows(
        "phones", "phones", *phones, "--phones", 500
    )
    print(*wrong, sep="\n")
    finish(int(bool(wrong)), f"{len(wrong)} of 6 rows name a value that was not used")


@case("W7")
def test_multiply_adds_are_for_the_channels_that_phones_see():
    """A sweep's multiply-adds must be for the channels that the phones see, also with --freeze."""
    PHONES = 100
    venue = write(
        "venue.toml",
        f"""
budget = 800
segments = 1
spread_ms = 0
[video]
layer_kbps = [300, 1000, 2000, 4000]
[coding]
scheme = "systematic"
[[group]]
name = "stands"
phones = {PHONES}
target_layer = 4
loss = 0.02
""",
    )

    def worst_error(*options):
        out = new_directory()
        points = as_json(
            "sweep", venue, "--vary", "group.*.loss=0.02,0.2", "--simulate", "--out", out, *options
        )["points"]
        errors = []
        for number, point in enumerate(points, 1):
            replays = [
                as_json("explain", out / "points" / str(number), "--phone", phone, "--segment", 0)
                for phone in range(PHONES)
            ]
            done = (
                sum(layer["multiply_adds"] for replay in replays for layer in replay["layers"])
                / PHONES
            )
            figure = (
                f"at a loss of {point['values']['group.*.loss']}, the sweep says"
                f" {point['mean_multiply_adds']:.0f} multiply-adds, and the phones did {done:.0f}"
            )
            print("  " + figure)
            errors.append((abs(done / point["mean_multiply_adds"] - 1), figure))
        return max(errors)

    print("control, with no --freeze:")
    if worst_error()[0] > 0.25:
        finish(UNSURE, "the control is off too")
    print("with --freeze:")
    off, figure = worst_error("--freeze")
    finish(int(off > 0.25), figure)
