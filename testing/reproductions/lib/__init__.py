"""Support for the reproductions. An uncaught exception is a failed set-up, and exits with 2."""

import os
import sys
import traceback
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def report_assertions() -> Iterator[None]:
    """Reports a failed assertion in the block as the script's bug, with exit code 1."""
    try:
        yield
    except AssertionError as error:
        sys.exit(f"the promise is broken: {error}")


def report_setup_failure(*exception_info: object) -> None:
    traceback.print_exception(*exception_info)
    sys.exit(2)


sys.excepthook = report_setup_failure
# All nodes of a script run on one machine.
os.environ["VIREO_ALLOW_SAME_MACHINE_MIRROR"] = "true"
