"""The page of a run in progress, in a real browser."""

import re
import signal
import subprocess
from pathlib import Path

from browser import Browser, await_that
from program import SMALL_CELL, Program, write_scenario

# Both towers die near the end, when every figure so far has been good.
LATE_FAILURE = SMALL_CELL + "".join(
    f'[[fault]]\naction = "kill"\nnode = "tower-{tower}"\nat_s = 5\nfor_s = 5\n' for tower in (1, 2)
)


def address_of(process: "subprocess.Popen[str]") -> str:
    assert process.stderr
    addresses = (re.search(r"http://\S+/", line) for line in process.stderr)
    return next(filter(None, addresses))[0]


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


def test_it_follows_the_run_through_a_refresh_and_failed_polls(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    options = ("--segments", 2400, "--force", "--out", tmp_path / "run")
    with layercast.start("run", write_scenario(tmp_path), *options) as process:
        try:
            browser.open(address_of(process))
            browser.driver.refresh()
            assert browser.texts(".badge") == ["on air"]

            browser.run("window.real = fetch; fetch = () => Promise.reject(new TypeError())")
            await_that(lambda: browser.texts(".badge") == ["no contact"])
            browser.run("fetch = real")
            await_that(lambda: browser.texts(".badge") == ["on air"])
            first = browser.text(".headline")
            await_that(lambda: browser.text(".headline") != first)
            assert browser.texts(".share strong") and not browser.texts(".good")
        finally:
            process.send_signal(signal.SIGINT)
            process.communicate()
    await_that(lambda: browser.texts(".badge") == ["incomplete"])
