"""Exit codes, private mounts and log pipes for the `reports-*` scripts."""

import os
import subprocess
import sys
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from .federation import Node

IS_CONTROL = "--control" in sys.argv


def run_check(check_promise: Callable[[], bool]) -> NoReturn:
    """Exits with 0 if `check_promise` returns true, 1 if it returns false, and 2 if it raises."""
    try:
        is_kept = check_promise()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("PASS" if is_kept else "FAIL")
    sys.exit(0 if is_kept else 1)


def enter_mount_namespace() -> None:
    """Restarts the script in a mount namespace, which confines its mounts to it and its children."""
    if "--in-namespace" not in sys.argv:
        os.execvp(
            "unshare",
            ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"],
        )


def mount_tmpfs(path: Path, options: str) -> None:
    path.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", path], check=True)


def fill_file_system(path: Path) -> None:
    """Writes to `path` until its file system has no free block."""
    with path.open("ab", buffering=0) as file:
        for length in (1 << 20, 4096):
            try:
                while True:
                    file.write(bytes(length))
            except OSError:
                pass


def start_with_log_pipe(node: Node) -> "subprocess.Popen[bytes]":
    """Starts `node` as in `vireo ... run 2>&1 | cat > FILE`, and returns the `cat` process."""
    with node.log_file.open("w") as log:
        reader = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=log)
    with reader.stdin as pipe:
        node.process = subprocess.Popen(
            [node.binary, node.kind, "run", "--config", node.config], stdout=pipe, stderr=pipe
        )
    return reader
