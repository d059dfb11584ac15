"""Drives the Rust futures of asynchronous calls, in place of UniFFI's generated driver.

That one suspends after a future has completed, where a cancellation discards the result, and it is
woken through a `ctypes` callback, which discards the exception of a signal handler.
"""

import asyncio
import itertools
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from typing import Any, TypeVar

from ._native import vireo_ffi as bindings

T = TypeVar("T")

_CONTINUATION = bindings._UNIFFI_RUST_FUTURE_CONTINUATION_CALLBACK(
    bindings.get_continuation_address()
)
_call_ids = itertools.count()
_pending_calls: dict[int, tuple[asyncio.AbstractEventLoop, asyncio.Event]] = {}


def install_driver() -> None:
    bindings._uniffi_rust_call_async = _run_call
    # An exception just after a reallocation leaves the builder with the old buffer, which `discard`
    # would free again. Arguments are validated earlier, so only an interrupted call leaks one.
    bindings._UniffiRustBufferBuilder.discard = lambda _builder: None


async def _run_call(
    rust_future: int,
    poll_future: Callable[..., None],
    complete_future: Callable[..., Any],
    free_future: Callable[[int], None],
    convert_result: Callable[[Any], T],
    error_converter: Any,
) -> T:
    call_id, wake_up = next(_call_ids), asyncio.Event()
    try:
        _pending_calls[call_id] = asyncio.get_running_loop(), wake_up
        while True:
            poll_future(rust_future, _CONTINUATION, call_id)
            if bindings.take_ready_call(call_id):
                return convert_result(
                    bindings._uniffi_rust_call_with_error(
                        error_converter, complete_future, rust_future
                    )
                )
            _start_dispatcher()
            await wake_up.wait()
            wake_up.clear()
    finally:
        _pending_calls.pop(call_id, None)
        free_future(rust_future)
        bindings.take_ready_call(call_id)


@cache
def _start_dispatcher() -> None:
    """Not started at the import, because a program may fork until its first call."""
    threading.Thread(target=_dispatch_wake_ups, name="vireo-wake-ups", daemon=True).start()


def _dispatch_wake_ups() -> None:
    while True:
        for call_id in bindings.wait_for_wake_ups():
            # The call may have been cancelled, or its event loop closed.
            with suppress(KeyError, RuntimeError):
                event_loop, wake_up = _pending_calls[call_id]
                event_loop.call_soon_threadsafe(wake_up.set)
