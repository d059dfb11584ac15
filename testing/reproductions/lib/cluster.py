"""Black-box access to a local federation, through the command line."""

import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any, Self

from . import save_diagnostics

Record = dict[str, Any]


@cache
def get_binary(name: str) -> str:
    """Builds the checkout, unless VIREO_BIN_DIR names a directory of built binaries."""
    if binary_directory := os.environ.get("VIREO_BIN_DIR"):
        return str(Path(binary_directory, name).resolve())
    if not Path("Cargo.toml").exists():
        raise RuntimeError("the project has no Cargo.toml")
    subprocess.run(["cargo", "build", "--quiet", "--release", "--workspace", "--bins"], check=True)
    return str(Path("target/release", name).resolve())


def wait_until(predicate: Callable[[], object], timeout_s: float, description: str) -> float:
    """Returns the seconds elapsed until `predicate` held."""
    start = time.monotonic()
    while not predicate():
        assert time.monotonic() - start < timeout_s, f"{description}: timeout after {timeout_s} s"
        time.sleep(0.2)
    return time.monotonic() - start


class Account:
    def __init__(self, profile: Path, relay_url: str) -> None:
        self.profile = profile
        self.id: str = self.run_command("account", "create", "--relay", relay_url)[-1]["account"]

    def run_command(self, *arguments: str, stdin: str = "", check: bool = True) -> list[Record]:
        command = [get_binary("vireo"), "--profile", str(self.profile), *arguments, "--json"]
        result = subprocess.run(
            command, input=stdin, capture_output=True, text=True, timeout=180, check=False
        )
        assert result.returncode == 0 or not check, (
            f"{arguments[0]}: {result.stdout[-150:]!r} {result.stderr[-150:]!r}"
        )
        return [json.loads(line) for line in result.stdout.splitlines()]

    def send_text(
        self, recipient: "Account", text: str, *options: str, check: bool = True
    ) -> Record:
        return self.run_command("send", recipient.id, text, *options, check=check)[-1]

    def send_lines(self, recipient: "Account", lines: list[str]) -> None:
        self.run_command(
            "send", recipient.id, "--lines", "--timeout", "120s", stdin="\n".join(lines) + "\n"
        )

    def get_status(self, message_key: str) -> str:
        return str(self.run_command("status", message_key)[-1]["status"])

    def move_to(self, relay_url: str) -> Record:
        return self.run_command("account", "move", "--to", relay_url)[-1]

    def read_texts(self) -> list[str]:
        """Reads the whole timeline and checks that its positions have no gap."""
        entries = self.run_command("timeline", "--after", "0")
        positions = [entry["position"] for entry in entries]
        assert positions == list(range(1, len(entries) + 1)), (
            "timeline positions have a gap or a repeat"
        )
        return [entry["text"] for entry in entries if entry["kind"] == "message"]

    def expect_texts(self, expected: list[str], timeout_s: float = 60) -> float:
        elapsed_s = wait_until(
            lambda: len(self.read_texts()) >= len(expected), timeout_s, "delivery"
        )
        assert self.read_texts() == expected, "timeline differs from the messages sent"
        return elapsed_s


class Cluster:
    def __init__(self, relay_count: int, *options: str) -> None:
        self.arguments = ["--relays", str(relay_count), *options]
        self.processes: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> Self:
        self.directory = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        self.root = Path(self.directory.name)
        self.start_process("dev", "--data-dir", str(self.root / "cluster"), *self.arguments)
        manifest = self.root / "cluster/cluster.json"
        try:
            wait_until(manifest.exists, 60, "cluster.json")
            self.relays: list[Record] = json.loads(manifest.read_text())["relays"]
            self.directory_nodes: list[Record] = json.loads(manifest.read_text())["directory"]
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, _type: object = None, error: object = None, *_: object) -> None:
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            try:
                process.wait(15)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
        save_diagnostics(error, self.root.glob("cluster/*/node.log"))
        self.directory.cleanup()

    def start_process(self, *arguments: str) -> int:
        process = subprocess.Popen(
            [get_binary("vireo"), *arguments],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        self.processes.append(process)
        return process.pid

    def get_url(self, relay_index: int) -> str:
        return str(self.relays[relay_index]["url"])

    def get_node(self, relay_index: int, node_index: int = 0) -> Record:
        node: Record = self.relays[relay_index]["nodes"][node_index]
        return node

    def create_account(self, relay_index: int) -> Account:
        return Account(Path(tempfile.mkdtemp(dir=self.root)), self.get_url(relay_index))

    def kill_node(self, relay_index: int, node_index: int = 0) -> None:
        os.kill(self.get_node(relay_index, node_index)["pid"], signal.SIGKILL)
        time.sleep(0.3)

    def restart_node(self, relay_index: int, node_index: int = 0) -> None:
        node = self.get_node(relay_index, node_index)
        node["pid"] = self.start_process("relay", "run", "--config", node["config"])

    def run_admin(
        self, relay_index: int, *arguments: str, node_index: int = 0
    ) -> "subprocess.CompletedProcess[str]":
        config = self.get_node(relay_index, node_index)["config"]
        command = [get_binary("vireo"), "admin", "--config", config, *arguments, "--json"]
        return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)

    def kill_directory_node(self, node_index: int, signal_number: int = signal.SIGKILL) -> None:
        os.kill(self.directory_nodes[node_index]["pid"], signal_number)
        time.sleep(2)

    def restart_directory_node(self, node_index: int) -> None:
        node = self.directory_nodes[node_index]
        node["pid"] = self.start_process("directory", "run", "--config", node["config"])
