"""The report and the live view, in a real browser."""

import json
import re
import time
from pathlib import Path
from typing import Any, Callable

from program import SMALL_CELL, Program, write_scenario

MARKUP = "</script><img src=x onerror=alert(1)>&amp;"

# For each chart, whether it has drawn in any colour. Axes and labels are grey.
CHARTS_DRAWN = """
return [...document.querySelectorAll("canvas")].map((canvas) => {
  const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
  return data.some((red, at) => at % 4 == 0 && data[at + 3] > 200 && data[at + 2] - red > 60);
});
"""


def text_of(browser: Any, selector: str) -> list[str]:
    script = "return [...document.querySelectorAll(arguments[0])].map((one) => one.textContent)"
    return list(browser.execute_script(script, selector))


def open_page(browser: Any, address: str) -> None:
    browser.get("about:blank")
    browser.get_log("browser")
    browser.get(address)
    assert browser.get_log("browser") == []


def await_that(condition: Callable[[], bool]) -> None:
    end = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < end
        time.sleep(0.1)


def test_the_report_leads_with_the_verdict_and_draws_offline(
    layercast: Program, browser: Any, tmp_path: Path
) -> None:
    verdict = layercast.json("simulate", write_scenario(tmp_path), "--out", tmp_path / "run")
    alone = (tmp_path / "run/report.html").rename(tmp_path / "alone.html")
    open_page(browser, alone.as_uri())

    assert text_of(browser, "main > :first-child .badge") == ["kept"]
    assert browser.execute_script(CHARTS_DRAWN) == [True] * 5
    assert browser.execute_script("return performance.getEntriesByType('resource')") == []
    far = verdict["groups"][1]
    assert text_of(browser, "section:first-of-type tbody tr:last-child td")[:5] == [
        *("far", "layer 1", "40", "240"),
        str(far["present"] - far["reached"]),
    ]
    assert not re.search("undefined|NaN|null", text_of(browser, "main")[0])


def test_names_stay_text(layercast: Program, browser: Any, tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, re.sub("Small cell|near", MARKUP, SMALL_CELL))
    starved = ("--set", "budget=42", "--best-effort")
    layercast("simulate", scenario, *starved, "--out", tmp_path / "run", status=1)
    open_page(browser, (tmp_path / "run/report.html").as_uri())

    assert browser.title == f"{MARKUP}: broken"
    assert text_of(browser, "td")[0] == MARKUP
    assert text_of(browser, "header li")[0].startswith(MARKUP)
    assert text_of(browser, "img") == []


def test_the_page_rounds_no_share_up(layercast: Program, browser: Any, tmp_path: Path) -> None:
    layercast("simulate", write_scenario(tmp_path), "--out", tmp_path / "run")
    open_page(browser, (tmp_path / "run/report.html").as_uri())
    shown = browser.execute_script("return [1 - 1e-9, 0.989999, 0.29, 1.5e-5, 1].map(percent)")
    assert shown == ["99.99%", "98.99%", "29.00%", "0.001%", "100%"]


def test_a_rehearsal_is_shown_live_and_its_report_marks_the_fault(
    layercast: Program, browser: Any, tmp_path: Path
) -> None:
    fault = '[[fault]]\naction = "restart"\nnode = "tower-1"\nat_s = 1\n'
    scenario = write_scenario(tmp_path, SMALL_CELL + fault)
    run = tmp_path / "run"
    with layercast.start(
        "run", scenario, "--segments=60", "--force", "--json", "--out", run
    ) as process:
        assert process.stderr
        addresses = (re.search(r"http://\S+/", line) for line in process.stderr)
        open_page(browser, next(filter(None, addresses))[0])
        assert text_of(browser, ".badge") == ["on air"]
        first = text_of(browser, "dd")[1]
        await_that(lambda: text_of(browser, "dd")[1] != first)
        output, _ = process.communicate()
    await_that(lambda: text_of(browser, ".badge") == [json.loads(output)["verdict"]])

    open_page(browser, (run / "report.html").as_uri())
    assert browser.execute_script(CHARTS_DRAWN) == [True] * 6
    assert text_of(browser, "details td")[:2] == ["tower-1", "restart"]
