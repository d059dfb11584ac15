"""Device clock offsets, slow links and config edits."""

import os
import queue
import re
import shutil
import socket
import subprocess
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Self
from unittest.mock import patch

from .cluster import Account, Cluster, Record, get_binary, wait_until

SEGMENT_BYTES = 1400


@contextmanager
def start_command(profile: Path, *arguments: str) -> Iterator["subprocess.Popen[str]"]:
    command = [get_binary("vireo"), "--profile", str(profile), *arguments, "--json"]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def send_and_read(sender: Account, recipient: Account, text: str) -> Record:
    """Returns the recipient's timeline entry for one delivered message."""
    result = sender.send_text(recipient, text, "--wait")
    assert result["status"] == "delivered", result
    entries = recipient.run_command("timeline")
    return next(entry for entry in entries if entry.get("message_key") == result["message_key"])


def export_key(account: Account, directory: Path) -> list[str]:
    """Returns the arguments `FILE --passphrase-file FILE` of the export."""
    passphrase_file = directory / "passphrase"
    passphrase_file.write_text("test passphrase")
    arguments = [str(directory / "account.key"), "--passphrase-file", str(passphrase_file)]
    account.run_command("account", "export", *arguments)
    return arguments


class DeviceClock:
    """Shifts the wall clock of the processes started in its `with` block, using libfaketime."""

    def __init__(self, directory: Path, offset: str) -> None:
        if not shutil.which("faketime"):
            raise RuntimeError("faketime is not on PATH; install the package faketime")
        library = subprocess.check_output(
            ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True
        )
        self.offset_file = directory / "clock-offset"
        self.set_offset(offset)
        self.environment = patch.dict(
            os.environ,
            LD_PRELOAD=library.strip(),
            FAKETIME_TIMESTAMP_FILE=str(self.offset_file),
            FAKETIME_NO_CACHE="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
        )

    def __enter__(self) -> Self:
        self.environment.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.environment.stop()

    def set_offset(self, offset: str) -> None:
        """Applies `offset`, such as "-1h", to running processes too."""
        temporary_file = self.offset_file.with_suffix(".tmp")
        temporary_file.write_text(offset)
        temporary_file.replace(self.offset_file)


def start_thread(target: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=target, args=arguments, daemon=True).start()


class SlowLink:
    """Lossless loopback TCP proxies. Rates apply to each connection; inbound is towards the target."""

    def __init__(self) -> None:
        self.inbound_kbit_s = float("inf")
        self.outbound_kbit_s = float("inf")
        self.round_trip_s = 0.0
        self.forwarded_bytes = 0

    def start_proxy(self, target_port: int) -> int:
        """Returns the port that forwards to `target_port`."""
        listener = socket.socket()
        # With the loopback defaults, the socket buffers would hold a whole message.
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, SEGMENT_BYTES)
        listener.bind(("127.0.0.1", 0))
        listener.listen()
        start_thread(self.accept_connections, listener, target_port)
        return int(listener.getsockname()[1])

    def accept_connections(self, listener: socket.socket, target_port: int) -> None:
        while True:
            client, _ = listener.accept()
            try:
                target = socket.create_connection(("127.0.0.1", target_port))
            except OSError:
                client.close()
                continue
            start_thread(self.read_segments, client, target, True)
            start_thread(self.read_segments, target, client, False)

    def read_segments(
        self, source: socket.socket, destination: socket.socket, is_inbound: bool
    ) -> None:
        segments: queue.SimpleQueue[tuple[float, bytes] | None] = queue.SimpleQueue()
        start_thread(self.write_segments, segments, source, destination)
        with suppress(OSError):
            while data := source.recv(SEGMENT_BYTES):
                time.sleep(
                    len(data)
                    * 8
                    / 1000
                    / (self.inbound_kbit_s if is_inbound else self.outbound_kbit_s)
                )
                segments.put((time.monotonic() + self.round_trip_s / 2, data))
        segments.put(None)

    def write_segments(
        self,
        segments: "queue.SimpleQueue[tuple[float, bytes] | None]",
        source: socket.socket,
        destination: socket.socket,
    ) -> None:
        with suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while segment := segments.get():
                due_time, data = segment
                time.sleep(max(0, due_time - time.monotonic()))
                destination.sendall(data)
                self.forwarded_bytes += len(data)
        for connection in (source, destination):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


@contextmanager
def reserve_closed_port() -> Iterator[int]:
    """Yields a loopback port that refuses connections."""
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        yield reservation.getsockname()[1]


def is_node_ready(node: Record) -> bool:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with (
        suppress(OSError),
        opener.open(node["metrics_url"].replace("/metrics", "/readyz"), timeout=5),
    ):
        return True
    return False


def set_advertised_ports(
    cluster: Cluster, relay_index: int, section: str, map_port: Callable[[int], int]
) -> None:
    """Restarts a relay so that each node advertises `map_port(listen port)` in `section`, "api" or "peers"."""
    nodes = cluster.relays[relay_index]["nodes"]
    for node_index, node in enumerate(nodes):
        cluster.kill_node(relay_index, node_index)
        config_file = Path(node["config"])
        config = config_file.read_text()
        port = int(tomllib.loads(config)[section]["listen"].rsplit(":", 1)[1])
        if section == "peers":
            # Otherwise a peer with the earlier descriptor could still connect directly.
            with reserve_closed_port() as new_port:
                config, port = config.replace(f':{port}"', f':{new_port}"'), new_port
        config, count = re.subn(
            rf'(?m)^((?:url|address) = ".*):{port}"$', rf'\1:{map_port(port)}"', config
        )
        assert count == 1, f"{count} advertised addresses have port {port}, expected 1"
        config_file.write_text(config)
    for node_index in range(len(nodes)):
        cluster.restart_node(relay_index, node_index)
    wait_until(
        lambda: all(is_node_ready(node) for node in nodes), 60, f"restart of relay {relay_index}"
    )
