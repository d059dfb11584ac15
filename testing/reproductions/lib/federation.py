"""A federation of separately configured nodes, built with the commands in docs/operations.md.

VIREO_BIN_DIR names the directory of the binaries. Each node listens on its own loopback address.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

from . import save_diagnostics

Record = dict[str, Any]
Result = subprocess.CompletedProcess[str]
DIRECTORY_PORT, PEER_PORT, MIRROR_PORT, API_PORT = 27400, 27410, 27420, 27443


def get_binary(variable: str = "VIREO_BIN_DIR") -> str:
    return str(Path(os.environ[variable], "vireo").resolve())


def run_command(binary: str, *arguments: object, stdin: str = "") -> Result:
    return subprocess.run(
        [binary, *map(str, arguments)],
        input=stdin,
        capture_output=True,
        text=True,
        timeout=180,
        check=False,
    )


def parse_records(result: Result) -> list[Record]:
    return [json.loads(line) for line in result.stdout.splitlines()]


def wait_until(predicate: Callable[[], object], timeout_s: float, description: str) -> float:
    """Returns the seconds elapsed until `predicate` held."""
    start = time.monotonic()
    while not predicate():
        assert time.monotonic() - start < timeout_s, f"{description}: timeout after {timeout_s} s"
        time.sleep(0.2)
    return round(time.monotonic() - start, 1)


class Node:
    def __init__(
        self, federation: "Federation", kind: str, path: Path, host: str, node_id: str = ""
    ) -> None:
        self.federation, self.kind, self.path, self.host, self.id = (
            federation,
            kind,
            path,
            host,
            node_id,
        )
        self.binary = federation.binary
        self.config, self.data_directory = path / f"{kind}.toml", path / "data"
        self.log_file = federation.root / f"{path.name}.log"
        self.process: subprocess.Popen[bytes] | None = None
        self.replace_config('"127.0.0.1:', f'"{host}:')
        federation.nodes.append(self)

    def get_url(self) -> str:
        return f"https://{self.host}:{API_PORT}#{self.id}"

    def replace_config(self, old_text: str, new_text: str) -> None:
        self.config.write_text(self.config.read_text().replace(old_text, new_text))

    def append_config(self, text: str) -> None:
        self.config.write_text(f"{self.config.read_text()}\n{text}\n")

    def change_host(self) -> None:
        old_host, self.host = self.host, self.federation.allocate_host()
        self.replace_config(f"{old_host}:", f"{self.host}:")

    def copy_node(self, name: str, include_data: bool) -> "Node":
        """Copies the key, the configuration and optionally the data directory to a new address."""
        path = self.federation.root / name
        shutil.copytree(
            self.path, path, ignore=None if include_data else shutil.ignore_patterns("data")
        )
        node = Node(self.federation, self.kind, path, self.host, self.id)
        node.change_host()
        return node

    def start_process(self, wait: bool = True) -> float:
        with self.log_file.open("w") as log:
            self.process = subprocess.Popen(
                [self.binary, self.kind, "run", "--config", self.config], stdout=log, stderr=log
            )
        return self.wait_for_start() if wait else 0

    def wait_for_start(self, timeout_s: float = 40) -> float:
        """Waits until the node is ready or has exited."""
        return wait_until(
            lambda: not self.is_running() or self.is_ready(),
            timeout_s,
            f"start of {self.path.name}",
        )

    def stop_process(self, signal_number: int = signal.SIGTERM) -> None:
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait(60)

    def kill_process(self) -> None:
        self.stop_process(signal.SIGKILL)

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def fetch_endpoint(self, path: str) -> tuple[int, str]:
        port = {"directory": DIRECTORY_PORT + 2, "relay": PEER_PORT + 1, "mirror": MIRROR_PORT + 1}[
            self.kind
        ]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://{self.host}:{port}{path}", timeout=3) as response:
                return response.status, response.read().decode().strip()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode().strip()
        except OSError as error:
            return 0, str(error)

    def is_ready(self) -> bool:
        return self.fetch_endpoint("/readyz")[0] == 200

    def get_metric(self, name: str) -> float | None:
        rows = (line.split() for line in self.fetch_endpoint("/metrics")[1].splitlines())
        return next((float(row[1]) for row in rows if row[0] == f"vireo_{name}"), None)

    def wait_for_mirror(self, last_resort: int = 0) -> float:
        return wait_until(
            lambda: (
                self.get_metric("mirror_protected") == 1
                and self.get_metric("mirror_last_resort") == last_resort
            ),
            90,
            f"complete mirror of {self.path.name}",
        )

    def read_last_log_line(self) -> str:
        return self.log_file.read_text().strip().splitlines()[-1]

    def run_command(self, *arguments: object) -> Result:
        return run_command(self.binary, *arguments, "--config", self.config)

    def create_invite(self) -> str:
        return parse_records(self.run_command("admin", "invite", "create", "--json"))[-1]["code"]


class Account:
    def __init__(self, relay: Node) -> None:
        self.binary, self.profile = relay.binary, tempfile.mkdtemp(dir=relay.federation.root)
        self.id = self.run_command(
            "account", "create", "--relay", relay.get_url(), "--invite", relay.create_invite()
        )[-1]["account"]

    def run_command(self, *arguments: object, stdin: str = "") -> list[Record]:
        return parse_records(
            run_command(self.binary, "--profile", self.profile, "--json", *arguments, stdin=stdin)
        )

    def send_text(self, recipient: "Account", text: str, *options: str) -> Record:
        return self.run_command("send", recipient.id, text, *options)[-1]

    def read_texts(self, timeout: str = "10s") -> list[str]:
        """Returns the timeline's texts, and the `detail` of an error."""
        records = self.run_command("timeline", "--timeout", timeout)
        return [
            record.get("text") or record["detail"]
            for record in records
            if "text" in record or "detail" in record
        ]


class Federation:
    def __init__(
        self, *options: str, binary: str | None = None, directory_config: str = ""
    ) -> None:
        self.options, self.binary, self.directory_config = (
            options,
            binary or get_binary(),
            directory_config,
        )
        self.nodes: list[Node] = []
        self.subnet, self.host_count = f"127.{random.randint(150, 250)}.{random.randint(1, 250)}", 0

    def __enter__(self) -> Self:
        self.root = Path(tempfile.mkdtemp())
        hosts = [self.allocate_host() for _ in range(3)]
        node_options = [f"--node={host}:{DIRECTORY_PORT}" for host in hosts]
        path = self.root / "federation"
        run_command(
            self.binary,
            "directory",
            "init",
            *node_options,
            "--output-directory",
            path,
            *self.options,
        ).check_returncode()
        self.federation_file = path / "federation.toml"
        self.directory_nodes = [
            Node(self, "directory", path / f"node-{index}", host)
            for index, host in enumerate(hosts, 1)
        ]
        try:
            for node in self.directory_nodes:
                node.append_config(self.directory_config)
            self.start_directory()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, _type: object = None, error: object = None, *_: object) -> None:
        for node in self.nodes:
            node.kill_process()
        save_diagnostics(error, self.root.glob("*.log"))
        shutil.rmtree(self.root, ignore_errors=True)

    def allocate_host(self) -> str:
        self.host_count += 1
        return f"{self.subnet}.{self.host_count}"

    def start_directory(self) -> None:
        for node in self.directory_nodes:
            node.start_process(wait=False)
        for node in self.directory_nodes:
            node.wait_for_start()

    def run_directory_command(self, *arguments: object) -> Result:
        return self.directory_nodes[0].run_command("directory", *arguments)

    def get_takeover(self, relay: Node) -> Record:
        records = parse_records(self.run_directory_command("takeovers", "--json"))
        return next((record for record in records if record.get("relay") == relay.id), {})

    def add_relay(self, name: str, config: str = "", start: bool = True) -> Node:
        host, path = self.allocate_host(), self.root / name
        options = [
            f"--url=https://{host}:{API_PORT}",
            f"--peer-port={PEER_PORT}",
            "--allow-private-addresses",
            "--json",
        ]
        result = run_command(
            self.binary,
            "relay",
            "init",
            "--federation",
            self.federation_file,
            "--output-directory",
            path,
            *options,
        )
        relay = Node(self, "relay", path, host, parse_records(result)[-1]["relay"])
        relay.append_config(config)
        self.run_directory_command("admit", relay.id).check_returncode()
        if start:
            relay.start_process()
        return relay

    def add_standalone_mirror(self, name: str, relay: Node) -> Node:
        """Starts a mirror and adds it to the configuration of `relay`, which applies it at its next start."""
        host, path = self.allocate_host(), self.root / name
        options = [f"--address={host}:{MIRROR_PORT}", f"--relay={relay.id}", "--json"]
        result = run_command(
            self.binary,
            "mirror",
            "init",
            "--federation",
            self.federation_file,
            "--output-directory",
            path,
            *options,
        )
        mirror = Node(self, "mirror", path, host, parse_records(result)[-1]["id"])
        relay.append_config(
            f'[[mirror.standalone]]\nid = "{mirror.id}"\naddress = "{host}:{MIRROR_PORT}"'
        )
        mirror.start_process()
        return mirror
