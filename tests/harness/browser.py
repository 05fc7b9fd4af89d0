"""Drives headless Chromium through the DevTools protocol."""

import json
import os
import socket
import subprocess
from pathlib import Path
from typing import Any

from harness.commands import wait_until

CHROMIUM_FLAGS = [
    "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--no-proxy-server",
    "--disable-background-networking", "--disable-component-update", "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    *(["--no-sandbox"] if os.geteuid() == 0 else []),
]


class Browser:
    """A context manager. The profile is home_directory/chromium."""

    def __init__(self, home_directory: Path) -> None:
        self.session: dict[str, str] = {}
        self.request_id = 0
        self.buffer = b""
        self.connection, child_connection = socket.socketpair()
        self.connection.settimeout(120)
        with child_connection:
            # Chromium reads requests from descriptor 3 and writes responses to descriptor 4.
            self.process = subprocess.Popen(
                ["sh", "-c", 'exec chromium "$@" 3<&0 4<&0', "sh", *CHROMIUM_FLAGS,
                 "--remote-debugging-pipe", f"--user-data-dir={home_directory}/chromium"],
                stdin=child_connection.fileno(), env={**os.environ, "HOME": str(home_directory)})

    def __enter__(self) -> "Browser":
        return self

    def __exit__(self, *_: object) -> None:
        self.connection.close()
        self.process.terminate()
        self.process.wait()

    def call_method(self, method: str, **parameters: object) -> Any:
        self.request_id += 1
        request = {"id": self.request_id, "method": method, "params": parameters, **self.session}
        self.connection.sendall(json.dumps(request).encode() + b"\0")
        while True:
            while b"\0" not in self.buffer:
                chunk = self.connection.recv(1 << 16)
                assert chunk, f"Chromium exited during {method}"
                self.buffer += chunk
            message, self.buffer = self.buffer.split(b"\0", 1)
            response = json.loads(message)
            if response.get("id") == self.request_id:
                assert "error" not in response, response
                return response["result"]

    def open_tab(self, url: str, width: int = 1280) -> None:
        """Later calls apply to the new tab."""
        self.session = {}
        target = self.call_method("Target.createTarget", url="about:blank")
        self.session = self.call_method("Target.attachToTarget", flatten=True, **target)
        self.call_method("Emulation.setDeviceMetricsOverride", width=width, height=850,
                         deviceScaleFactor=1, mobile=False)
        result = self.call_method("Page.navigate", url=url)
        assert "errorText" not in result, result

    def evaluate_script(self, script: str) -> Any:
        result = self.call_method("Runtime.evaluate", expression=script, returnByValue=True)
        assert "exceptionDetails" not in result, result
        return result["result"].get("value")

    def get_text(self, selector: str) -> str:
        return str(self.evaluate_script(f"document.querySelector({selector!r})?.innerText ?? ''"))

    def wait_for_text(self, selector: str, text: str) -> None:
        wait_until(lambda: text in self.get_text(selector), f"{text!r} in {selector}")
