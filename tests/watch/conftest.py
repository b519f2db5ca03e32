import shutil

import pytest

pytest.register_assert_rewrite("tests.watch.rig")

OFFLINE = [
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


@pytest.fixture
def page():
    """A tab that fails the test if its script raises, or it asks any other server for anything."""
    from playwright.sync_api import sync_playwright

    if not (chromium := shutil.which("chromium") or shutil.which("chromium-browser")):
        pytest.skip("Chromium is not installed")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium, args=["--disable-gpu", *OFFLINE])
        tab, errors, asked = browser.new_page(viewport={"width": 1440, "height": 900}), [], []
        tab.set_default_timeout(120_000)
        tab.on("pageerror", lambda error: errors.append(error))
        tab.on("request", lambda request: asked.append(request.url))
        yield tab
        browser.close()
    assert errors == []
    assert [url for url in asked if not url.startswith("http://127.0.0.1:")] == []
