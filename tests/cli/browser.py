"""A page in headless Chromium, as its reader meets it."""

import re
import time
from pathlib import Path
from typing import Any, Callable

MARKUP = "</script><img src=x onerror=alert(1)>&amp;"
DESKTOP = (1200, 800)
PHONE = (360, 740)

# Text that is beyond the screen's edge, or that its chart cuts off.
CLIPPED = """
return [...document.querySelectorAll("main :is(td, p, dd, h1, bdi, text)")].filter((one) => {
  const { left, right, width } = one.getBoundingClientRect();
  const frame = one.closest("section, header").getBoundingClientRect();
  return width > 0 && (left < frame.left || right > Math.min(frame.right, innerWidth));
}).map((one) => one.textContent);
"""

# For each chart, whether it has any mark but its axes, and all of them at real places.
CHARTS_DRAWN = """
return [...document.querySelectorAll(".chart:has(path)")].map((chart) =>
  !chart.innerHTML.includes("NaN") &&
  [...chart.querySelectorAll(":is(path, circle):not(.grid, .limit, .entry *)")]
    .some((mark) => mark.getBBox().width > 0));
"""

POINT_AT = """
const target = document.querySelectorAll(arguments[0])[arguments[1]];
target.scrollIntoView({ block: "center" });
const { x, y, width, height } = target.getBoundingClientRect();
target.dispatchEvent(new PointerEvent("pointermove",
  { bubbles: true, clientX: x + width / 2, clientY: y + height / 2 }));
return document.querySelector(".tooltip").innerText;
"""

SCROLL_TO = """
const [selector, done] = arguments;
document.querySelector(selector).scrollIntoView({ block: "center" });
requestAnimationFrame(() => {
  const { x, y, width, height } = document.querySelector(selector).getClientRects()[0];
  done([x + width / 2, y + height / 2]);
});
"""


def await_that(condition: Callable[[], object]) -> None:
    end = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < end
        time.sleep(0.05)


class Browser:
    def __init__(self, driver: Any) -> None:
        self.driver = driver

    def open(self, page: Path | str, screen: tuple[int, int] = DESKTOP) -> None:
        """Every page must draw all its charts, with no error and no value gone astray."""
        self.driver.get("about:blank")
        self.driver.get_log("browser")
        self.resize(screen)
        self.emulate()
        self.driver.get(page.as_uri() if isinstance(page, Path) else page)
        self.assert_sound()

    def assert_sound(self) -> None:
        assert self.driver.get_log("browser") == []
        assert self.texts("h1")
        assert not re.search(r"undefined|NaN|null|\[object", self.text("main"))
        assert all(self.run(CHARTS_DRAWN))
        assert self.texts(".chart:empty") == []

    def run(self, script: str, *arguments: object) -> Any:
        return self.driver.execute_script(script, *arguments)

    def command(self, name: str, **parameters: object) -> Any:
        """One of the Chrome DevTools Protocol."""
        return self.driver.execute_cdp_cmd(name, parameters)

    def resize(self, screen: tuple[int, int]) -> None:
        size = {"width": screen[0], "height": screen[1], "deviceScaleFactor": 1, "mobile": False}
        self.command("Emulation.setDeviceMetricsOverride", **size)

    def emulate(self, theme: str = "light", media: str = "screen") -> None:
        features = [{"name": "prefers-color-scheme", "value": theme}]
        self.command("Emulation.setEmulatedMedia", media=media, features=features)

    def texts(self, selector: str) -> list[str]:
        script = "return [...document.querySelectorAll(arguments[0])].map((one) => one.textContent)"
        return [text.replace("\xa0", " ") for text in self.run(script, selector)]

    def text(self, selector: str) -> str:
        return "\n".join(self.texts(selector))

    def data(self) -> Any:
        """What the page was given to draw."""
        return self.run("return JSON.parse(document.getElementById('data').textContent)")

    def rows(self, title: str) -> list[list[str]]:
        """The cells of the tables in the card with this title."""
        card = f"section:nth-of-type({self.texts('section > h2').index(title) + 1})"
        count = len(self.texts(f"{card} tbody tr"))
        script = "return [...document.querySelectorAll(arguments[0])[arguments[1]].cells]"
        script += ".map((cell) => cell.textContent.replaceAll('\\u00a0', ' '))"
        return [self.run(script, f"{card} tbody tr", row) for row in range(count)]

    def style(self, selector: str, name: str) -> str:
        script = "return getComputedStyle(document.querySelector(arguments[0]))[arguments[1]]"
        return str(self.run(script, selector, name))

    def bottom_of(self, selector: str) -> float:
        script = "return document.querySelector(arguments[0]).getBoundingClientRect().bottom"
        return float(self.run(script, selector))

    def clipped(self) -> list[str]:
        return list(self.run(CLIPPED))

    def tooltip_at(self, selector: str, index: int = 0) -> str:
        return str(self.run(POINT_AT, selector, index))

    def point_at(self, selector: str) -> None:
        """Scrolls to it, and moves the browser's own pointer there."""
        x, y = self.driver.execute_async_script(SCROLL_TO, selector)
        self.command("Input.dispatchMouseEvent", type="mouseMoved", x=x, y=y)

    def press(self, key: str) -> None:
        code = {"Tab": 9, "Enter": 13, " ": 32}[key]
        for kind in "keyDown", "keyUp":
            self.command("Input.dispatchKeyEvent", type=kind, key=key, windowsVirtualKeyCode=code)

    def choose(self, menu: str, choice: str) -> None:
        path = f'//select[@name="{menu}"]//option[.="{choice}"]'
        self.driver.find_element("xpath", path).click()

    def download(self, button: str, directory: Path) -> Path:
        """Presses the first such button, and gives the file that it saves."""
        directory.mkdir()
        self.command("Page.setDownloadBehavior", behavior="allow", downloadPath=str(directory))
        self.driver.find_element("xpath", f'//button[.="{button}"]').click()
        pattern = f"*.{button.split()[-1].lower()}"
        await_that(lambda: any(file.stat().st_size > 0 for file in directory.glob(pattern)))
        return next(directory.glob(pattern))
