"""Keeps a program from opening the files of its open profile, where file locks belong to the process.

Closing such a file would release the client's locks, and `sqlite3` would also delete the write-ahead
log to which the client commits. `src/file_locks.rs` makes this unnecessary on 64-bit Linux.
"""

import functools
import inspect
import os
import sys
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any
from urllib.parse import unquote, urlsplit

from ._native import Client, Error, LinkRequest

_LOCKED_FILE_NAMES = ("profile.sqlite", "profile.sqlite-shm")

# The process that has opened a client, by real directory path. A forked child inherits no lock.
_owner_process_ids: dict[str, int] = {}
# Has one item for each running constructor, which may have no descriptor yet.
_opening_directories: list[str] = []


def install_guard() -> None:
    for owner in (Client, LinkRequest):
        for name, method in inspect.getmembers(owner, inspect.ismethod):
            if "directory" in inspect.signature(method).parameters:
                setattr(owner, name, classmethod(_wrap_constructor(method.__func__)))
    sys.addaudithook(_check_file_access)


def _wrap_constructor(constructor: Callable[..., Awaitable[Any]]) -> Callable[..., Awaitable[Any]]:
    @functools.wraps(constructor)
    async def open_profile(cls: type, directory: str, *arguments: Any, **keywords: Any) -> Any:
        real_path = os.path.realpath(directory)
        if real_path not in _owner_process_ids and _has_open_database(real_path):
            detail = f"this process has opened the database of {directory!r}; close it first"
            raise Error.Failed(code="profile", detail=detail)  # type: ignore[attr-defined]
        _opening_directories.append(real_path)
        try:
            _owner_process_ids[real_path] = os.getpid()
            return await constructor(cls, directory, *arguments, **keywords)
        finally:
            _opening_directories.remove(real_path)

    return open_profile


def _check_file_access(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in ("open", "sqlite3.connect") or isinstance(arguments[0], int):
        return
    path = os.fsdecode(arguments[0])
    if event == "open" and not path.endswith(_LOCKED_FILE_NAMES):
        return
    if path.startswith("file:"):
        path = unquote(urlsplit(path).path)
    if not os.path.exists(path):
        return
    directory, name = os.path.split(os.path.realpath(path))
    if name not in _LOCKED_FILE_NAMES or _owner_process_ids.get(directory) != os.getpid():
        return
    if directory in _opening_directories or _has_open_database(directory):
        raise PermissionError(
            f"{path!r} belongs to an open client, which would lose its file locks; "
            "open it from another process"
        )
    _owner_process_ids.pop(directory, None)


def _has_open_database(directory: str) -> bool:
    """Returns whether this process has a descriptor of the database in `directory`."""
    try:
        database_status = os.stat(os.path.join(directory, _LOCKED_FILE_NAMES[0]))
    except OSError:
        return False
    for descriptor in os.listdir("/dev/fd"):
        # The descriptor may have been closed since.
        with suppress(OSError):
            if os.path.samestat(os.fstat(int(descriptor)), database_status):
                return True
    return False
