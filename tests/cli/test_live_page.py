"""The page of a run in progress, in a real browser."""

import re
import signal
import subprocess
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

import pytest

from browser import Browser, await_that
from program import SMALL_CELL, Program, write_scenario

pytestmark = pytest.mark.needs(cores=4, faults=True)

# Both towers die near the end, when every figure so far has been good.
LATE_FAILURE = SMALL_CELL + "".join(
    f'[[fault]]\naction = "kill"\nnode = "tower-{tower}"\nat_s = 5\nfor_s = 5\n' for tower in (1, 2)
)


def address_of(process: "subprocess.Popen[str]") -> str:
    assert process.stderr
    addresses = (re.search(r"http://\S+/", line) for line in process.stderr)
    return next(filter(None, addresses))[0]


@contextmanager
def watched(
    layercast: Program, browser: Browser, directory: Path, scenario: str, *options: object
) -> Iterator[None]:
    """A long run in the browser, which is interrupted afterwards."""
    options += ("--segments", 2400, "--force", "--out", directory / "run")
    with layercast.start("run", write_scenario(directory, scenario), *options) as process:
        try:
            browser.open(address_of(process))
            yield
        finally:
            process.send_signal(signal.SIGINT)
            process.communicate()


def test_it_ends_on_the_verdict_and_keeps_it_through_a_refresh(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    scenario = write_scenario(tmp_path, LATE_FAILURE)
    options = ("--segments", 36, "--force", "--out", tmp_path / "run")
    with layercast.start("run", scenario, *options) as process:
        browser.open(address_of(process))
        assert process.communicate()[0].startswith("Small cell: broken")
    await_that(lambda: browser.texts(".badge") == ["broken"])
    assert "No tower was sending" in browser.text(".finding")

    browser.driver.refresh()
    assert browser.driver.title == "Small cell: broken"
    assert "No tower was sending" in browser.text(".finding")


def test_it_goes_on_from_the_verdict_to_the_advice(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    event = '[[event]]\nat_s = 0\nfor_s = 9\ngroup = "*"\nloss = 0.6\n'
    scenario = write_scenario(tmp_path, SMALL_CELL + event)
    options = ("--segments", 16, "--force", "--out", tmp_path / "run")
    with layercast.start("run", scenario, *options) as process:
        browser.open(address_of(process))
        assert process.communicate()[0].startswith("Small cell: broken")
    await_that(lambda: browser.texts(".finding") and "searching" not in browser.text(".finding"))
    advice = browser.text(".finding pre")
    assert "--set budget=" in advice

    browser.driver.refresh()
    assert browser.text(".finding pre") == advice
    browser.open(tmp_path / "run/report.html")
    assert browser.text(".finding pre") == advice


def test_it_follows_the_run_through_a_refresh_and_failed_polls(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    with watched(layercast, browser, tmp_path, SMALL_CELL):
        browser.driver.refresh()
        assert browser.texts(".badge") == ["on air"]

        browser.run("window.real = fetch; fetch = () => Promise.reject(new TypeError())")
        await_that(lambda: browser.texts(".badge") == ["no contact"])
        assert f"its report is {tmp_path}/run/report.html" in browser.text(".headline")
        browser.run("fetch = real")
        await_that(lambda: browser.texts(".badge") == ["on air"])
        first = browser.text(".headline")
        await_that(lambda: browser.text(".headline") != first)
        assert browser.texts(".share strong") and not browser.texts(".good")
    await_that(lambda: browser.texts(".badge") == ["incomplete"])


@pytest.mark.parametrize("hosts", [1, 2])
def test_a_dead_hosts_phones_are_not_reporting_even_before_any_segment_is_in(
    layercast: Program, browser: Browser, tmp_path: Path, hosts: int
) -> None:
    death = '[[fault]]\naction = "kill"\nnode = "host-1"\nat_s = 0\nfor_s = 500\n'
    with watched(layercast, browser, tmp_path, SMALL_CELL + death, "--hosts", hosts):
        cost = "its phones are not reporting" if hosts == 1 else "outcomes not reported yet"
        await_that(lambda: cost in browser.text("#faults"))
        header = browser.text("header")
        assert f"{100 // hosts} phones not reporting, on host-1, from segment 0 on" in header
        assert "1 fault so far: host-1 killed" in header


def test_the_tooltip_and_the_focus_outlast_updates(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    def update_twice() -> None:
        for _ in range(2):
            before = browser.text(".headline")
            await_that(lambda: browser.text(".headline") != before)

    def focus() -> str:
        return str(browser.run("return document.activeElement.textContent"))

    with watched(layercast, browser, tmp_path, SMALL_CELL):
        await_that(lambda: browser.texts(".share"))
        browser.run("document.querySelector('section .term').focus({ preventScroll: true })")
        update_twice()
        assert focus() == "layers"
        assert browser.text(".tooltip").startswith("The video is sent in layers.")

        browser.point_at("section:nth-of-type(3) .term")
        tooltip = browser.text(".tooltip")
        assert tooltip and not tooltip.startswith("The video is sent in layers.")
        update_twice()
        assert (browser.text(".tooltip"), focus()) == (tooltip, "layers")

        browser.point_at("h1")
        update_twice()
        assert browser.texts(".tooltip") == []


def test_a_kept_copy_is_not_on_air_once_its_first_poll_has_failed(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    with watched(layercast, browser, tmp_path, SMALL_CELL):
        one_failure = """
          let polls = 0;
          fetch = () => (polls++ > 0 ? new Promise(() => {}) : Promise.reject(new TypeError()));
        """
        script = browser.command(
            "Page.addScriptToEvaluateOnNewDocument", source=f"{{{one_failure}}}"
        )
        try:
            browser.driver.refresh()
            await_that(lambda: browser.texts(".badge") == ["no contact"])
            assert browser.driver.title == "Small cell: no contact"
        finally:
            browser.command("Page.removeScriptToEvaluateOnNewDocument", **script)
