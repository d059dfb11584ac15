"""A raw HTTP client with a byte-exact model of timelines, for tests of the store and its mirrors."""

import base64
import http.client
import json
import os
import random
import ssl
import subprocess
import sys
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .federation import API_PORT, Federation, Node, parse_records, wait_until
from .records import Identity, create_message_key

Json = dict[str, Any]
TLS_CONTEXT = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS_CONTEXT.check_hostname, TLS_CONTEXT.verify_mode = False, ssl.CERT_NONE
CONNECTIONS = threading.local()


def send_request(
    relay: Node,
    method: str,
    path: str,
    body: Json | None = None,
    token: str = "",
    timeout_s: float = 10,
) -> tuple[str, Any]:
    """Returns "ok" or the error code, and the decoded response."""
    connections = CONNECTIONS.__dict__.setdefault("by_host", {})
    for is_reused in (relay.host in connections, False):
        if relay.host not in connections:
            connections[relay.host] = http.client.HTTPSConnection(
                relay.host, API_PORT, context=TLS_CONTEXT, timeout=timeout_s
            )
        connection = connections[relay.host]
        headers = {"Content-Type": "application/json"} | (
            {"Authorization": f"Bearer {token}"} if token else {}
        )
        try:
            if connection.sock:
                connection.sock.settimeout(timeout_s)
            connection.request(
                method, path, None if body is None else json.dumps(body).encode(), headers
            )
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            connections.pop(relay.host).close()
            if is_reused and not isinstance(error, TimeoutError):
                continue
            return "timeout" if isinstance(error, TimeoutError) else "connection_error", repr(error)
        decoded = json.loads(content) if content else None
        return ("ok" if response.status < 300 else decoded["code"]), decoded
    raise AssertionError("unreachable")


def create_payload(key: str, byte_count: int) -> bytes:
    return b"\1" + random.Random(key).randbytes(byte_count - 1)


class Mailbox:
    """One account. Device 0 sends and reads; both devices acknowledge."""

    def __init__(self, relay: Node, federation_id: str) -> None:
        self.relay, self.identity = relay, Identity(os.urandom(8).hex(), federation_id)
        self.tokens: dict[int, str] = {}
        self.sequence = 0
        self.saved: dict[str, int] = {}
        """The size of each confirmed message to this account, by key."""
        self.attempted: dict[str, int] = {}
        self.positions: dict[int, str] = {}
        """The key that was read at each position."""
        self.acknowledged_position = 0
        """The highest position that an acknowledgement may have covered."""
        self.lock = threading.Lock()
        route = self.identity.sign_route(1, 1, relay.id)
        placement = {
            "route": route,
            "initial_state": {"devices": self.identity.sign_device_list(1), "standby_routes": []},
        }

        def is_registered() -> bool:
            code, body = send_request(relay, "POST", "/v1/placements", {"placement": placement})
            return code == "ok" and "complete" in body

        deadline = time.monotonic() + 40
        while not is_registered():
            assert time.monotonic() < deadline, "registration: timeout after 40 s"
            time.sleep(0.02)

    def call(
        self,
        method: str,
        path: str,
        body: Json | None = None,
        device: int = 0,
        timeout_s: float = 10,
    ) -> tuple[str, Any]:
        for _ in range(2):
            if device not in self.tokens:
                code, result = send_request(
                    self.relay, "POST", "/v1/challenges", timeout_s=timeout_s
                )
                if code == "ok":
                    login = self.identity.sign_login(device, self.relay.id, result["nonce"])
                    code, result = send_request(
                        self.relay, "POST", "/v1/logins", login, timeout_s=timeout_s
                    )
                if code != "ok":
                    return code, result
                self.tokens[device] = result["token"]
            code, result = send_request(
                self.relay, method, path, body, self.tokens.get(device, ""), timeout_s
            )
            if code != "unauthorized":
                break
            self.tokens.pop(device, None)
        return code, result

    def create_submit(self, recipient: "Mailbox", byte_count: int) -> tuple[str, Json]:
        self.sequence += 1
        key = create_message_key(time.time(), self.sequence << 24 | random.getrandbits(24))
        recipient.attempted[key] = byte_count
        envelope = self.identity.sign_envelope(
            0, recipient.identity.key, key, create_payload(key, byte_count)
        )
        return key, {"envelope": envelope, "after": None, "incarnation": 1}

    def send_message(
        self,
        recipient: "Mailbox",
        byte_count: int,
        timeout_s: float = 30,
        should_stop: Callable[[], bool] = bool,
    ) -> str:
        """Repeats one submit until it is saved or `timeout_s` has passed. Returns the last code."""
        (key, submit), deadline = (
            self.create_submit(recipient, byte_count),
            time.monotonic() + timeout_s,
        )
        while True:
            code, _ = self.call("POST", "/v1/messages", submit, timeout_s=min(10, timeout_s))
            if code == "ok":
                recipient.saved[key] = byte_count
            if code == "ok" or time.monotonic() > deadline or should_stop():
                return code
            time.sleep(0.1)

    def read_entries(self, after: int, violations: list[str], max_count: int = 1 << 30) -> str:
        """Compares every entry above `after` with the model. Returns the code of the last request."""
        while max_count > 0:
            known_position = max(self.positions, default=0)
            code, page = self.call("GET", f"/v1/timeline?after={after}&incarnation=1&limit=1000")
            if code != "ok":
                return code
            if page["last_position"] < known_position:
                violations.append(
                    f"last_position is {page['last_position']}, but {known_position} was read"
                )
            for entry in page["entries"]:
                position, message = (
                    entry["position"],
                    entry["event"].get("message", {}).get("message")
                    if isinstance(entry["event"], dict)
                    else None,
                )
                if position != after + 1:
                    violations.append(f"position {position} follows {after}")
                after, max_count = position, max_count - 1
                if message is None:
                    violations.append(f"position {position} is {str(entry['event'])[:200]}")
                    continue
                key = message["key"]
                if key not in self.attempted or base64.b64decode(
                    message["ciphertext"]
                ) != create_payload(key, self.attempted[key]):
                    violations.append(f"position {position} has other bytes than message {key}")
                if self.positions.setdefault(position, key) != key:
                    violations.append(
                        f"position {position} was {self.positions[position]}, and is now {key}"
                    )
            if not page["entries"]:
                if after < page["last_position"]:
                    violations.append(
                        f"no entry follows {after}, but last_position is {page['last_position']}"
                    )
                break
            if after >= page["last_position"]:
                break
        return "ok"

    def acknowledge_entries(self, position: int) -> str:
        self.acknowledged_position = max(self.acknowledged_position, position)
        body = {"incarnation": 1, "position": position}
        return [self.call("PUT", "/v1/timeline/cursor", body, device)[0] for device in (0, 1)][-1]

    def count_missing(self) -> int:
        return len(set(self.saved) - set(self.positions.values()))

    def verify_timeline(self, timeout_s: float = 30) -> list[str]:
        """Reads every unacknowledged entry again, and returns the differences from the model."""
        with self.lock:
            violations: list[str] = []
            deadline, after, saved = (
                time.monotonic() + timeout_s,
                self.acknowledged_position,
                set(self.saved),
            )
            while True:
                code = self.read_entries(after, violations)
                missing_count = len(saved - set(self.positions.values()))
                if (
                    violations
                    or (code == "ok" and not missing_count)
                    or time.monotonic() > deadline
                ):
                    break
                if code == "ok":
                    after = max(self.positions, default=0)
                time.sleep(0.2)
            if code != "ok":
                violations.append(f"the read fails with {code}")
            elif missing_count:
                violations.append(f"{missing_count} of {len(saved)} saved messages are missing")
            if repeated_count := len(self.positions) - len(set(self.positions.values())):
                violations.append(f"{repeated_count} messages appear twice")
            return violations


def create_mailboxes(relay: Node, count: int) -> list[Mailbox]:
    federation_id = send_request(relay, "GET", "/v1/info")[1]["federation"]["id"]
    return [Mailbox(relay, federation_id) for _ in range(count)]


def verify_mailboxes(mailboxes: list[Mailbox], timeout_s: float = 30) -> list[str]:
    deadline = time.monotonic() + timeout_s
    return [
        f"account {index}: {text}"
        for index, mailbox in enumerate(mailboxes)
        for text in mailbox.verify_timeline(max(2, deadline - time.monotonic()))
    ]


def add_open_relay(
    federation: Federation,
    name: str,
    mirror_config: str = "",
    memory_mib: int | None = None,
    retention: str = "1s",
    config: str = "",
) -> Node:
    """Configures a relay with open registration and without rate limits. It is not started."""
    storage = f"[storage]\nmemory_mib = {memory_mib}\n" if memory_mib else ""
    relay = federation.add_relay(name, start=False)
    if "[admission]" in relay.config.read_text():
        relay.replace_config('registrations = "invite"', 'registrations = "open"')
    else:
        relay.append_config('[admission]\nregistrations = "open"')
    relay.append_config(
        f'[rate_limits]\nenabled = false\n[limits]\ntimeline_retention = "{retention}"\n{storage}{config}\n[mirror]\n{mirror_config}'
    )
    return relay


def get_status(relay: Node) -> Json:
    records = parse_records(relay.run_command("admin", "status", "--json"))
    return records[-1] if records else {}


def wait_until_protected(relay: Node, timeout_s: float = 60) -> None:
    def is_protected() -> bool:
        mirror = get_status(relay).get("mirror") or {}
        return mirror.get("state") == "protected" and all(
            item["kind"] != "directory" for item in mirror["mirrors"]
        )

    wait_until(is_protected, timeout_s, f"complete mirror of {relay.path.name}")


def get_directory_mib(path: Path) -> float:
    byte_count = 0
    for root, _, names in os.walk(path):
        for name in names:
            try:
                byte_count += os.stat(os.path.join(root, name)).st_blocks * 512
            except FileNotFoundError:
                pass
    return round(byte_count / 2**20, 1)


class Load:
    """Sends continuously, and acknowledges all but the newest `retained_counts[i]` entries of mailbox i."""

    def __init__(
        self,
        mailboxes: list[Mailbox],
        retained_counts: list[int],
        sizes: list[int],
        sender_count: int = 4,
        pause_s: float = 0,
    ) -> None:
        self.mailboxes, self.retained_counts, self.sizes, self.pause_s = (
            mailboxes,
            retained_counts,
            sizes,
            pause_s,
        )
        self.violations: list[str] = []
        self.codes: Counter[str] = Counter()
        self.saved_bytes = 0
        self.is_stopped = self.is_paused = False
        self.threads = [
            threading.Thread(
                target=self.run_sender, args=(mailboxes[index::sender_count],), daemon=True
            )
            for index in range(sender_count)
        ]
        self.threads.append(threading.Thread(target=self.run_reader, daemon=True))
        for thread in self.threads:
            thread.start()

    def run_sender(self, senders: list[Mailbox]) -> None:
        while not self.is_stopped:
            if self.is_paused:
                time.sleep(0.05)
                continue
            byte_count = random.choice(self.sizes)
            code = random.choice(senders).send_message(
                random.choice(self.mailboxes), byte_count, 200, lambda: self.is_stopped
            )
            self.codes[code] += 1
            self.saved_bytes += byte_count * (code == "ok")
            time.sleep(self.pause_s)

    def run_reader(self) -> None:
        while not self.is_stopped:
            for mailbox, retained_count in zip(self.mailboxes, self.retained_counts):
                with mailbox.lock:
                    code = mailbox.read_entries(max(mailbox.positions, default=0), self.violations)
                    self.codes[f"read:{code}"] += 1
                    position = max(mailbox.positions, default=0) - retained_count
                    if code == "ok" and position > mailbox.acknowledged_position:
                        mailbox.acknowledge_entries(position)
            time.sleep(0.3)

    def stop_threads(self) -> None:
        self.is_stopped = True
        for thread in self.threads:
            thread.join(30)


def run_reproduction(observe_bug: Callable[[bool], bool]) -> None:
    """Exits with 1 if `observe_bug(is_control)` is true, with 0 if it is false, and with 2 if it raises."""
    try:
        is_observed = observe_bug("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(is_observed))


def enter_mount_namespace() -> None:
    """Executes the script again in a private mount namespace, so that its mounts end with it."""
    if not os.environ.get("STORAGE_LOAD_IN_NAMESPACE"):
        options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
        os.execvpe(
            "unshare",
            ["unshare", *options, sys.executable, *sys.argv],
            os.environ | {"STORAGE_LOAD_IN_NAMESPACE": "1"},
        )


def mount_volume(path: Path, size_mib: int) -> None:
    """Mounts an empty tmpfs of `size_mib` on `path`."""
    path.mkdir(exist_ok=True)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m,mode=700", "tmpfs", path], check=True
    )


def unmount_volume(path: Path) -> None:
    subprocess.run(["umount", "--lazy", path], check=False)


def get_free_mib(path: Path) -> int:
    status = os.statvfs(path)
    return status.f_bavail * status.f_frsize >> 20
