"""A group's name must be no formula in the sweep page's CSV, where spreadsheets split at `;`."""

import shutil

from bugs.harness.case import NOT_HERE, TMP, conclude, finish, need, wait_for, write
from bugs.harness.commands import call
from bugs.harness.library import SMALL

try:
    from selenium import webdriver
except ImportError:
    webdriver = None
if not (webdriver and shutil.which("chromium") and shutil.which("chromedriver")):
    finish(NOT_HERE, "needs selenium, chromium and chromedriver")

scenario = write("s.toml", SMALL.replace('"far"', '"north;=1+1;"'))
need(call("sweep", scenario, "--vary=budget=200,300", "--out=study").returncode == 0, "no sweep")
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
