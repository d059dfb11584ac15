"""Fixtures that set a federation up with the commands of docs/operations.md."""

import json
import os
import socket
import subprocess
import time
import tomllib
import uuid
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
import requests

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target") / "debug/vireo"
TIMEOUT_SECONDS = 90
# Below the range from which the kernel assigns ports.
PORTS = range(9100, 10_000)


def wait_until(get_result):
    """Polls `get_result` until its result is true, and returns that result."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"timeout after {TIMEOUT_SECONDS} s"
        time.sleep(0.1)
    return result


def fetch_metrics(config_path):
    address = tomllib.loads(config_path.read_text())["metrics"]["listen"]
    return requests.get(f"http://{address}/metrics").text


class Federation:
    """A directory of one node, its relays, and the other processes of a test."""

    def __init__(self, directory):
        self.directory = directory
        self.environment = {
            **os.environ,
            "SSL_CERT_FILE": str(directory / "roots.pem"),
            "VIREO_ALLOW_SAME_MACHINE_MIRROR": "true",
        }
        self.processes = []
        self.reservations = ExitStack()

    def start_directory(self):
        self.run_vireo("directory", "init", "--node", f"127.0.0.1:{self.reserve_ports(3)}")
        self.directory_process = self.start_process(BINARY, "directory", "run", *DIRECTORY_CONFIG)

    def reserve_ports(self, count=1):
        """Returns the first of `count` consecutive ports that only SO_REUSEADDR can bind."""
        for first_port in PORTS[::count]:
            with suppress(OSError), ExitStack() as reservations:
                for port in range(first_port, first_port + count):
                    reservation = reservations.enter_context(socket.socket())
                    reservation.bind(("127.0.0.1", port))
                    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                self.reservations.enter_context(reservations.pop_all())
                return first_port
        raise OSError(f"{PORTS} has no {count} consecutive free ports")

    def start_process(self, *arguments, **options):
        process = subprocess.Popen(
            list(map(str, arguments)), cwd=self.directory, env=self.environment, **options
        )
        self.processes.append(process)
        return process

    def run_process(self, *arguments, stdin="", check=True):
        process = self.start_process(
            *arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        stdout, _ = process.communicate(stdin, TIMEOUT_SECONDS)
        assert process.returncode == 0 or not check, stdout
        return stdout

    def run_vireo(self, *arguments, **options):
        stdout = self.run_process(BINARY, "--json", *arguments, **options)
        return [json.loads(line) for line in stdout.splitlines()]

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()
        self.reservations.close()


class Relay:
    """An admitted relay that has not been started."""

    def __init__(self, federation, *init_options):
        self.federation = federation
        self.port = federation.reserve_ports(3)
        self.url = f"https://localhost:{self.port}"
        [result] = federation.run_vireo(
            "relay",
            "init",
            "--federation=federation/federation.toml",
            "--allow-private-addresses",
            f"--url={self.url}",
            f"--peer-port={self.port + 1}",
            f"--output-directory=relay-{self.port}",
            *init_options,
        )
        self.id = result["relay"]
        self.config_path = federation.directory / result["config"]
        federation.run_vireo("directory", "admit", self.id, *DIRECTORY_CONFIG)

    def replace_in_config(self, old, new):
        text = self.config_path.read_text()
        assert old in text
        self.config_path.write_text(text.replace(old, new))

    def append_to_config(self, text):
        self.config_path.write_text(f"{self.config_path.read_text()}\n{text}\n")

    def start(self):
        """Starts the relay with a boot id of its own, as on a separate machine."""
        boot_id_path = self.config_path.with_name("boot_id")
        boot_id_path.write_text(str(uuid.uuid5(uuid.NAMESPACE_OID, self.id)))
        script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
        self.process = self.federation.start_process(
            *["unshare", "--mount", "sh", "-c", script, boot_id_path],
            *[BINARY, "relay", "run", "--config", self.config_path],
        )
        wait_until(
            lambda: self.run_admin("status", check=False)[0].get("unavailable_reason", "") is None
        )
        return self

    def run_admin(self, *arguments, **options):
        return self.federation.run_vireo(
            "admin", "--config", self.config_path, *arguments, **options
        )

    def create_account(self, profile):
        invite = self.run_admin("invite", "create")[0]["code"]
        arguments = ["account", "create", f"--relay={self.url}", f"--invite={invite}"]
        return self.federation.run_vireo("--profile", profile, *arguments)[0]["account"]


@pytest.fixture
def federation(tmp_path):
    federation = Federation(tmp_path)
    try:
        federation.start_directory()
        yield federation
    finally:
        federation.close()


DIRECTORY_CONFIG = ["--config", "federation/node-1/directory.toml"]
