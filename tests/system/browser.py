"""Headless Chromium, driven over WebDriver."""

import base64
import http.client
import json
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from cluster import eventually

FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
         "--disable-component-update", "--disable-sync", "--disable-dev-shm-usage", "--no-proxy-server",
         "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
START_SECONDS = 240  # Beside the whole suite on a busy machine, the driver's own minute is too short.


class Browser:
    def __init__(self, width: int = 1600, height: int = 1000) -> None:
        self.folder = Path(tempfile.mkdtemp(prefix="wick-browser-"))
        said = self.folder / "driver.log"
        with open(said, "wb") as log:
            self.driver = subprocess.Popen(["chromedriver", "--port=0"], stdout=log, stderr=log)
        self.session = ""
        try:
            started = eventually(lambda: re.findall(r"successfully on port (\d+)", said.read_text()),
                                 START_SECONDS)
            self.port = int(started[0])
            # Chromium cannot use its sandbox as root.
            as_root = ["--no-sandbox"] if os.geteuid() == 0 else []
            flags = [*FLAGS, *as_root, f"--user-data-dir={self.folder}/profile"]
            wishes = {"goog:chromeOptions": {"binary": shutil.which("chromium"), "args": flags,
                                             "browserStartupTimeout": 1000 * START_SECONDS},
                      "goog:loggingPrefs": {"browser": "ALL"}}
            self.session = "/" + self.send("", {"capabilities": {"alwaysMatch": wishes}})["sessionId"]
            self.resize(width, height)
        except BaseException:
            self.close()
            raise

    def send(self, path: str, body: object = None, method: str = "POST") -> Any:
        patience = 120 if self.session else START_SECONDS + 10
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=patience)
        try:
            connection.request(method, f"/session{self.session}{path}",
                               None if body is None else json.dumps(body))
            response = connection.getresponse()
            value = json.load(response)["value"]
        finally:
            connection.close()
        if response.status != 200:
            raise AssertionError(f"{path}: {value['message']}")
        return value

    def resize(self, width: int, height: int) -> None:
        metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.send("/goog/cdp/execute", {"cmd": "Emulation.setDeviceMetricsOverride", "params": metrics})

    def open(self, url: str) -> None:
        for each in ("about:blank", url):
            self.send("/url", {"url": each})

    def run(self, script: str, *arguments: object) -> Any:
        return self.send("/execute/sync", {"script": script, "args": arguments})

    def text(self, selector: str) -> str:
        """What is shown there; nothing if it is missing or hidden."""
        return str(self.run("const found = document.querySelector(arguments[0]);"
                            "return found?.checkVisibility() ? found.innerText : ''", selector))

    def wait_for(self, selector: str, text: str) -> None:
        try:
            eventually(lambda: text in self.text(selector), 60)
        except AssertionError:
            log = self.send("/se/log", {"type": "browser"})
            raise AssertionError(f"{selector} shows {self.text(selector)!r}, not {text!r}: {log}") from None

    def point(self, selector: str, text: str = "", x: int = 6, y: int = 6, click: bool = False) -> None:
        """Moves the mouse that far into the first such element that holds the text."""
        left, top = eventually(lambda: self.run(
            "const found = [...document.querySelectorAll(arguments[0])]"
            "  .find((each) => each.checkVisibility() && each.textContent.includes(arguments[1]));"
            "found?.scrollIntoView({block: 'nearest'});"
            "const box = found?.getBoundingClientRect();"
            "return box && [box.left, box.top]", selector, text), what=f"{selector} with {text!r}")
        steps = [{"type": "pointerMove", "x": int(left) + x, "y": int(top) + y}]
        steps += [{"type": kind, "button": 0} for kind in ("pointerDown", "pointerUp") if click]
        self.send("/actions", {"actions": [{"type": "pointer", "id": "mouse", "actions": steps}]})

    def click(self, selector: str, text: str = "", x: int = 6, y: int = 6) -> None:
        self.point(selector, text, x, y, click=True)

    def type(self, keys: str) -> None:
        steps = [{"type": kind, "value": key} for key in keys for kind in ("keyDown", "keyUp")]
        self.send("/actions", {"actions": [{"type": "key", "id": "keys", "actions": steps}]})

    def pixel(self, canvas: str, x: int, y: int) -> list[int]:
        return list(self.run("const [selector, x, y] = arguments;"
                             "return [...document.querySelector(selector).getContext('2d')"
                             "  .getImageData(x, y, 1, 1).data.slice(0, 3)]", canvas, x, y))

    def complaints(self) -> list[str]:
        """Errors of scripts and breaches of the page's policy, since the last call."""
        return [entry["message"] for entry in self.send("/se/log", {"type": "browser"})
                if entry["level"] == "SEVERE" and entry["source"] != "network"]

    def screenshot(self) -> bytes:
        return base64.b64decode(self.send("/screenshot", method="GET"))

    def close(self) -> None:
        try:
            if self.session:
                self.send("", method="DELETE")
        finally:
            self.driver.terminate()
            self.driver.wait()
            shutil.rmtree(self.folder, ignore_errors=True)
