"""Support for the reproductions. An uncaught exception is a failed set-up, and exits with 2."""

import os
import sys
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from subprocess import CalledProcessError


@contextmanager
def report_assertions() -> Iterator[None]:
    """Reports a failed assertion in the block as the script's bug, with exit code 1."""
    try:
        yield
    except AssertionError as error:
        sys.exit(f"the promise is broken: {error}")


def save_diagnostics(error: object, node_logs: Iterator[Path]) -> None:
    """Adds a failed command's output to `error`, and appends `node_logs` to VIREO_NODE_LOG_FILE."""
    if isinstance(error, CalledProcessError):
        error.add_note(f"{error.stdout}{error.stderr}")
    with open(os.environ.get("VIREO_NODE_LOG_FILE", os.devnull), "ab") as output:
        output.writelines(
            f"----- {path}\n".encode() + path.read_bytes() for path in sorted(node_logs)
        )


def report_setup_failure(*exception_info: object) -> None:
    traceback.print_exception(*exception_info)
    sys.exit(2)


sys.excepthook = report_setup_failure
# All nodes of a script run on one machine.
os.environ["VIREO_ALLOW_SAME_MACHINE_MIRROR"] = "true"
