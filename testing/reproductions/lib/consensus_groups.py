"""Replicated relays, directory restores and the exit protocol of the consensus-* scripts."""

import os
import shutil
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path

from .federation import Federation, Node, parse_records, wait_until

REPLICATION_PORT = 27412
IS_CONTROL = "--control" in sys.argv


def run_reproduction(reproduce: Callable[[], bool]) -> None:
    """Exits with 1 if `reproduce` returns true, with 0 if it returns false, and with 2 if it raises."""
    try:
        has_bug = reproduce()
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print("the promise is broken" if has_bug else "the promise holds")
    sys.exit(1 if has_bug else 0)


def check_within(predicate: Callable[[], object], timeout_s: float) -> bool:
    """Returns whether `predicate` held within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def get_replication_address(node: Node) -> str:
    return f"{node.host}:{REPLICATION_PORT}"


def add_replication_config(node: Node, voters: list[Node], extra_config: str = "") -> None:
    peers = ", ".join(f'"{get_replication_address(voter)}"' for voter in voters)
    address = get_replication_address(node)
    node.append_config(
        f'[replication]\nlisten = "{address}"\naddress = "{address}"\npeers = [{peers}]\n{extra_config}'
    )


def grow_relay(first: Node, node_count: int = 3) -> list[Node]:
    """Follows "Grow a single node to three" in docs/replication.md, and returns the ready nodes."""
    nodes = [
        first,
        *(
            first.copy_node(f"{first.path.name}-{index}", False)
            for index in range(2, node_count + 1)
        ),
    ]
    for node in nodes:
        add_replication_config(node, nodes)
    first.run_command("admin", "replication", "enable").check_returncode()
    for node in nodes[1:]:
        node.start_process(wait=False)
    wait_until(lambda: all(node.is_ready() for node in nodes), 60, "readiness of the group")
    return nodes


def simulate_reboot(relay: Node) -> None:
    """Removes the restart records of a stopped relay, which would refuse its old disks."""
    for path in Path(f"/dev/shm/vireo-records-{os.geteuid()}").glob(f"*-{relay.id}"):
        path.unlink()


def find_leader(nodes: list[Node], timeout_s: float = 30) -> Node:
    leaders: list[Node] = []

    def collect_leaders() -> bool:
        leaders[:] = [
            node for node in nodes if node.is_running() and node.get_metric("leader") == 1
        ]
        return len(leaders) == 1

    wait_until(collect_leaders, timeout_s, "election")
    return leaders[0]


def erase_data_directory(node: Node) -> None:
    """Deletes everything in the data directory except mirror/."""
    for path in node.data_directory.iterdir():
        if path.name != "mirror":
            shutil.rmtree(path) if path.is_dir() else path.unlink()


def back_up_directory(federation: Federation, name: str = "directory-backup") -> Path:
    path = federation.root / name
    federation.run_directory_command("backup", path).check_returncode()
    return path


def restore_directory(federation: Federation, backup: Path) -> None:
    """Performs steps 1 to 4 of "Restore" in docs/directory-repair.md."""
    first = federation.directory_nodes[0]
    for node in federation.directory_nodes:
        node.kill_process()
    for node in federation.directory_nodes:
        erase_data_directory(node)
    shutil.copytree(backup, first.data_directory, dirs_exist_ok=True)
    federation.run_directory_command("force-bootstrap", "--yes").check_returncode()
    for node in federation.directory_nodes:
        node.start_process(wait=False)


def read_repair(federation: Federation) -> list[dict]:
    return parse_records(federation.run_directory_command("repair", "--json"))


def wait_for_repair(federation: Federation, timeout_s: float = 60) -> float:
    """Waits until a started repair has ended and every directory node is ready."""
    time.sleep(2)
    return wait_until(
        lambda: (
            federation.run_directory_command("status").returncode == 0
            and all(node.is_ready() for node in federation.directory_nodes)
        ),
        timeout_s,
        "end of the repair",
    )


def enter_network_namespace() -> None:
    """Executes this script again in a new user and network namespace, whose loopback interface is up."""
    if os.environ.get("VIREO_IN_NAMESPACE") != "1":
        command = [
            "unshare",
            "-rn",
            "sh",
            "-c",
            'ip link set lo up && exec "$@"',
            "sh",
            sys.executable,
            *sys.argv,
        ]
        os.execvpe("unshare", command, os.environ | {"VIREO_IN_NAMESPACE": "1"})
