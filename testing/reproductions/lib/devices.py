"""Multi-device helpers for the reproductions in this directory. Set VIREO_BIN_DIR to the release binaries."""

import copy
import json
import shutil
import subprocess
import tempfile
import urllib.request
from pathlib import Path

from .cluster import Account, Cluster, Record, get_binary, wait_until
from .conditions import SlowLink, export_key, is_node_ready, set_advertised_ports, start_command

__all__ = [
    "Account",
    "Cluster",
    "SlowLink",
    "export_key",
    "set_advertised_ports",
    "start_command",
    "wait_until",
]


def create_empty_device(account: Account) -> Account:
    device = copy.copy(account)
    device.profile = Path(tempfile.mkdtemp(dir=account.profile.parent))
    return device


def link_device(approver: Account, relay_url: str, *approve_options: str) -> Account:
    device = create_empty_device(approver)
    with start_command(
        device.profile, "device", "link", approver.id, "--relay", relay_url
    ) as process:
        approver.run_command(
            "device",
            "approve",
            json.loads(process.stdout.readline())["link_code"],
            *approve_options,
        )
        assert process.wait(120) == 0, "device link failed"
    return device


def import_device(account: Account, export_arguments: list[str]) -> Account:
    device = create_empty_device(account)
    device.run_command("account", "import", *export_arguments)
    return device


def get_device_id(device: Account) -> str:
    return next(row["device"] for row in device.run_command("device", "list") if row["current"])


def copy_profile(device: Account) -> Path:
    return shutil.copytree(
        device.profile, Path(tempfile.mkdtemp(dir=device.profile.parent), "backup")
    )


def synchronize_devices(*devices: Account, round_count: int = 3) -> None:
    for device in devices * round_count:
        device.run_command("timeline")


def read_conversation(device: Account, contact: Account) -> list[tuple[str, str]]:
    """Returns (text, status) pairs, oldest first. A received message has the status "received"."""
    rows = device.run_command("conversation", contact.id, "--limit", "100000")
    return [
        (row["text"], "/".join(filter(None, [row.get("status") or "received", row.get("reason")])))
        for row in rows[::-1]
    ]


def read_entries(device: Account) -> list[Record]:
    return [entry for entry in device.run_command("timeline") if entry["kind"] != "control"]


def destroy_relay(cluster: Cluster, relay_index: int) -> None:
    """Ends a relay permanently, so that a recovery from it commits at once."""
    cluster.kill_node(relay_index)
    options = ["--yes", "--discard-accounts", "--config", cluster.get_node(relay_index)["config"]]
    command = [get_binary("vireo"), "relay", "decommission", *options]
    # The command is refused until the other relays have replaced this mirror.
    wait_until(
        lambda: subprocess.run(command, check=False, timeout=60).returncode == 0,
        60,
        f"decommissioning of relay {relay_index}",
    )


def get_metric(cluster: Cluster, name: str) -> float:
    """Returns the sum of the metric `name` over all relays."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    texts = [
        opener.open(relay["nodes"][0]["metrics_url"], timeout=5).read().decode()
        for relay in cluster.relays
    ]
    return sum(
        float(line.split()[-1])
        for text in texts
        for line in text.splitlines()
        if line.startswith(name + " ")
    )


def set_limits(cluster: Cluster, relay_index: int, **limits: object) -> None:
    """Restarts a relay with `limits` as its [limits] section."""
    node = cluster.get_node(relay_index)
    cluster.kill_node(relay_index)
    with open(node["config"], "a") as config_file:
        config_file.write(
            "\n[limits]\n"
            + "".join(f"{key} = {json.dumps(value)}\n" for key, value in limits.items())
        )
    cluster.restart_node(relay_index)
    wait_until(lambda: is_node_ready(node), 60, f"restart of relay {relay_index}")
