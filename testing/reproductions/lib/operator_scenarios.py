"""Shared by the operator-* scripts: exit codes, earlier releases and steps from the operator's documents."""

import os
import shutil
import sys
import traceback
from collections.abc import Callable
from pathlib import Path

from .federation import DIRECTORY_PORT, Federation, Node, Record, parse_records, wait_until


def run_scenario(check_promise: Callable[[bool], bool]) -> None:
    """Calls `check_promise(is_control)`. Exits with 0 if it returns true, 1 if false, and 2 if it raises."""
    try:
        is_kept = check_promise("--control" in sys.argv[1:])
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("PASS" if is_kept else "FAIL")
    sys.exit(0 if is_kept else 1)


def get_old_binary(revision: str) -> str:
    return str(Path(os.environ["VIREO_OLD_BIN_DIR"], revision, "vireo").resolve())


def holds_within(predicate: Callable[[], object], timeout_s: float) -> bool:
    try:
        wait_until(predicate, timeout_s, "predicate")
    except AssertionError:
        return False
    return True


def get_status(relay: Node) -> Record:
    return parse_records(relay.run_command("admin", "status", "--json"))[-1]


def erase_store(node: Node) -> None:
    """Deletes the content of the data directory, except `mirror/`."""
    for path in node.data_directory.iterdir():
        if path.name != "mirror":
            shutil.rmtree(path) if path.is_dir() else path.unlink()


def replace_directory_node(federation: Federation) -> None:
    """Adds one voter, and then removes and stops the oldest, as docs/directory.md describes."""
    host = federation.allocate_host()
    path = federation.root / f"node-{host}"
    options = [f"--node={host}:{DIRECTORY_PORT}", "--output-directory", path]
    federation.run_directory_command("add-node", *options).check_returncode()
    new_node = Node(federation, "directory", path, host)
    new_node.start_process()
    old_node = federation.directory_nodes.pop(0)
    federation.directory_nodes.append(new_node)

    def count_voters() -> int:
        records = parse_records(federation.run_directory_command("status", "--json"))
        return sum(record.get("role") == "voter" for record in records)

    wait_until(lambda: count_voters() == 4, 30, "promotion of the new node")
    federation.run_directory_command(
        "remove-node", f"{old_node.host}:{DIRECTORY_PORT}"
    ).check_returncode()
    wait_until(lambda: count_voters() == 3, 30, "removal of the old node")
    old_node.stop_process()


def restore_directory(federation: Federation, backup_directory: Path) -> None:
    """Performs steps 1 to 4 of "Restore" in docs/directory-repair.md."""
    for node in federation.directory_nodes:
        node.stop_process()
        erase_store(node)
    first_node = federation.directory_nodes[0]
    ignored_names = shutil.ignore_patterns("mirror")
    shutil.copytree(
        backup_directory, first_node.data_directory, dirs_exist_ok=True, ignore=ignored_names
    )
    first_node.run_command("directory", "force-bootstrap", "--yes").check_returncode()
    for node in federation.directory_nodes:
        node.start_process(wait=False)


def confirm_relays(node: Node) -> None:
    """Tells the directory node `node` that its backup lists all relays, as an operator must if none has kept its disk."""
    arguments = ("directory", "repair", "--confirm-relays", "--yes")
    assert holds_within(lambda: node.run_command(*arguments).returncode == 0, 30)


def take_over_relay(federation: Federation, relay: Node) -> None:
    """Repeats `take-over` until the directory finds `relay` silent."""
    run_command = federation.run_directory_command
    wait_until(lambda: run_command("take-over", relay.id).returncode == 0, 30, "take-over")


def declare_relay_lost(federation: Federation, relay: Node) -> None:
    """Repeats `declare-lost` until the directory finds `relay` silent."""
    arguments = ("declare-lost", relay.id, "--with-mirrors", "--discard-accounts", "--yes")
    run_command = federation.run_directory_command
    wait_until(lambda: run_command(*arguments).returncode == 0, 30, "declare-lost")
