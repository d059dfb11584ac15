"""Forks before and after the first client: `fork_client.py DIRECTORY RELAY_URL`."""

import asyncio
import os
import signal
import sys
from collections.abc import Callable

import vireo

DIRECTORY, RELAY_URL = sys.argv[1:]
TIMEOUT_SECONDS = 90


async def open_and_send(name: str) -> vireo.Client:
    client = await vireo.Client.open_or_create(f"{DIRECTORY}/{name}", RELAY_URL)
    await client.send(client.get_account_id(), b"text")
    return client


def run_in_child(function: Callable[[], object]) -> None:
    process_id = os.fork()
    if process_id == 0:
        signal.alarm(TIMEOUT_SECONDS)
        function()
        sys.exit()  # Runs the destructors of inherited objects.
    assert os.waitpid(process_id, 0)[1] == 0


def assert_calls_fail(client: vireo.Client) -> None:
    for call in (client.send(client.get_account_id(), b"text"), open_and_send("late")):
        try:
            asyncio.run(call)
        except vireo.Error.Failed as error:
            assert error.code == "forked", error
        else:
            raise AssertionError("expected the error `forked`")


signal.alarm(TIMEOUT_SECONDS)
run_in_child(lambda: asyncio.run(open_and_send("early")))
parent = asyncio.run(open_and_send("parent"))
run_in_child(lambda: assert_calls_fail(parent))
asyncio.run(parent.send(parent.get_account_id(), b"after the fork"))
