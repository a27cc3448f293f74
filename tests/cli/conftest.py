"""What the tests of the commands share. They run the built program as a user would."""

import os
import shutil
from contextlib import ExitStack
from pathlib import Path
from typing import Iterator

import pytest

from browser import Browser
from program import ROOT, Program
from studio import Studio


@pytest.fixture(scope="session")
def layercast() -> Program:
    return Program(Path(os.environ.get("LAYERCAST", ROOT / "build/layercast")).resolve())


@pytest.fixture
def studio(layercast: Program, tmp_path: Path) -> Iterator[Studio]:
    with ExitStack() as stack:
        yield Studio(layercast, tmp_path, stack)


@pytest.fixture(scope="session")
def browser() -> Iterator[Browser]:
    """Headless Chromium, driven by Selenium, with its console kept."""
    webdriver = pytest.importorskip("selenium.webdriver")
    chromium, driver = shutil.which("chromium"), shutil.which("chromedriver")
    if not chromium or not driver:
        pytest.skip("needs the packages chromium and chromium-driver")
    options = webdriver.ChromeOptions()
    options.binary_location = chromium
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for flag in ("--headless", "--disable-gpu", "--disable-quic", "--hide-scrollbars"):
        options.add_argument(flag)
    for service in ("background-networking", "component-update", "sync", "dev-shm-usage"):
        options.add_argument(f"--disable-{service}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")  # Chromium does not start as root otherwise.
    service = webdriver.chrome.service.Service(driver)
    with webdriver.Chrome(options=options, service=service) as chrome:
        yield Browser(chrome)
