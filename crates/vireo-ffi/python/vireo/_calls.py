"""Drives the Rust futures of asynchronous calls, in place of UniFFI's generated driver.

That one suspends after a future has completed, where a cancellation discards the result, and it is
woken through a `ctypes` callback, which discards the exception of a signal handler.
"""

import asyncio
import itertools
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from contextvars import Context
from functools import cache
from typing import Any, TypeVar

from ._native import vireo_ffi as bindings

T = TypeVar("T")

_CONTINUATION = bindings._UNIFFI_RUST_FUTURE_CONTINUATION_CALLBACK(
    bindings.get_continuation_address()
)
_call_ids = itertools.count()
_pending_calls: dict[int, "_WakeUp"] = {}


class _WakeUp(asyncio.Future[None]):
    """A future for one task, which a cancellation resumes even if the future is already done.

    The exception of a signal handler can make the event loop drop the callback that resumes a task.
    With a plain future, `asyncio.run` would then wait for that task's cancellation without limit.
    """

    has_resumed = False
    _waiters: Sequence[tuple[Callable[[Any], object], Context]] = ()

    def cancel(self, msg: Any = None) -> bool:
        is_cancelled = super().cancel(msg)
        if self._waiters:
            self.get_loop().call_soon(self._resume_task)
        return is_cancelled

    def wake_task(self) -> None:
        """Can be called from any thread."""
        self.get_loop().call_soon_threadsafe(self._set_done)

    def _set_done(self) -> None:
        if self.done():
            return
        # An override of `add_done_callback` could itself be interrupted, which no cancellation repairs.
        self._waiters = list(self._callbacks or ())
        for callback, _ in self._waiters:
            self.remove_done_callback(callback)
        self.set_result(None)
        self._resume_task()

    def _resume_task(self) -> None:
        if not self.has_resumed:
            for callback, context in self._waiters:
                context.run(callback, self)


def install_driver() -> None:
    bindings._uniffi_rust_call_async = _run_call
    # An exception just after a reallocation leaves the builder with the old buffer, which `discard`
    # would free again. Arguments are validated earlier, so only an interrupted call leaks one.
    bindings._UniffiRustBufferBuilder.discard = lambda _builder: None  # type: ignore[method-assign]


async def _run_call(
    rust_future: int,
    poll_future: Callable[..., None],
    complete_future: Callable[..., Any],
    free_future: Callable[[int], None],
    convert_result: Callable[[Any], T],
    error_converter: Any,
) -> T:
    call_id = next(_call_ids)
    try:
        while True:
            wake_up = _pending_calls[call_id] = _WakeUp(loop=asyncio.get_running_loop())
            poll_future(rust_future, _CONTINUATION, call_id)
            if bindings.take_ready_call(call_id):
                return convert_result(
                    bindings._uniffi_rust_call_with_error(  # type: ignore[no-untyped-call]
                        error_converter, complete_future, rust_future
                    )
                )
            _start_dispatcher()
            try:
                await wake_up
            finally:
                wake_up.has_resumed = True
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
                _pending_calls[call_id].wake_task()
