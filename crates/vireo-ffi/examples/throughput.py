"""Time the calls against `vireo dev`: `throughput.py NEW_DIRECTORY SENDER_URL RECIPIENT_URL`."""

import asyncio
import filecmp
import os
import statistics
import sys
import time
from collections.abc import Awaitable, Iterable
from pathlib import Path
from typing import TypeVar

import vireo

MESSAGE_COUNT = 10_000
MESSAGE_BYTES = 100
CALL_COUNT = 1000
MEMBER_COUNT = 50

T = TypeVar("T")


def print_rate(name: str, started_at: float, count: int = MESSAGE_COUNT) -> None:
    elapsed_seconds = time.perf_counter() - started_at
    print(f"{name}: {elapsed_seconds:.2f} s, {count / elapsed_seconds:.0f} messages/s")


async def measure_calls(name: str, calls: Iterable[Awaitable[T]]) -> list[T]:
    results, times_ms = [], []
    for call in calls:
        started_at = time.perf_counter()
        results.append(await call)
        times_ms.append(1000 * (time.perf_counter() - started_at))
    print(f"{name}: median {statistics.median(times_ms):.2f} ms, worst {max(times_ms):.2f} ms")
    return results


def write_random_file(path: Path, length: int) -> None:
    with path.open("wb") as file:
        for offset in range(0, length, 1 << 20):
            file.write(os.urandom(min(length - offset, 1 << 20)))
        os.fsync(file.fileno())


async def measure_throughput(directory: str, sender_url: str, recipient_url: str) -> None:
    sender = await vireo.Client.open_or_create(f"{directory}/sender", sender_url)
    recipient = await vireo.Client.open_or_create(f"{directory}/recipient", recipient_url)
    account = recipient.get_account_id()
    contents = [os.urandom(MESSAGE_BYTES) for _ in range(MESSAGE_COUNT)]

    started_at = time.perf_counter()
    results = await sender.send_batch(
        [vireo.Draft(recipient=account, content=item) for item in contents]
    )
    outcomes = await sender.wait_for_outcomes(
        [result.saved.key for result in results if result.saved]
    )
    assert [outcome.status for outcome in outcomes] == [vireo.Status.DELIVERED] * MESSAGE_COUNT
    print_rate("send, until delivered", started_at)

    started_at = time.perf_counter()
    timeline = vireo.stream_timeline(recipient)
    for expected in contents:
        entry = await anext(timeline)
        assert entry.message and entry.message.content == expected
    print_rate("fetch and decrypt", started_at)

    started_at = time.perf_counter()
    for content in contents[:CALL_COUNT]:
        await sender.send(account, content)
    print_rate("send, one call at a time", started_at, CALL_COUNT)

    started_at = time.perf_counter()
    await asyncio.gather(*(sender.send(account, content) for content in contents))
    print_rate("send, concurrent calls", started_at)

    entries = await recipient.read_history()
    started_at = time.perf_counter()
    for entry in entries:
        await recipient.enqueue([vireo.Draft(recipient=sender.get_account_id(), content=b"reply")])
        await recipient.delete_history(entry.cursor)
    print_rate("reply and delete the entry", started_at, len(entries))

    await measure_attachments(Path(directory), sender, recipient)
    await measure_group(Path(directory), sender, recipient_url)


async def measure_attachments(
    directory: Path, sender: vireo.Client, recipient: vireo.Client
) -> None:
    for length, count in ((10_000, 20), (5_000_000, 10), (1 << 30, 1)):
        sources = [directory / f"input-{index}" for index in range(count)]
        outputs = [directory / f"output-{index}" for index in range(count)]
        for source in sources:
            write_random_file(source, length)
        uploads = (sender.upload_attachment(str(source)) for source in sources)
        attachments = await measure_calls(f"upload {length} B", uploads)
        downloads = map(recipient.download_attachment, attachments, map(str, outputs))
        await measure_calls(f"download {length} B", downloads)
        for source, output in zip(sources, outputs, strict=True):
            assert filecmp.cmp(source, output, shallow=False)
            source.unlink()
            output.unlink()


async def measure_group(directory: Path, owner: vireo.Client, relay_url: str) -> None:
    names = [f"member-{os.urandom(4).hex()}" for _ in range(MEMBER_COUNT)]
    members = [
        await vireo.Client.open_or_create(str(directory / name), relay_url) for name in names
    ]
    claims = map(vireo.Client.claim_address, members, names)
    addresses = await measure_calls("claim an address", claims)
    for state in ("new", "pinned"):
        lookups = map(owner.resolve_address, addresses)
        accounts = await measure_calls(f"resolve a {state} address", lookups)
        assert accounts == [member.get_account_id() for member in members]

    timelines = [vireo.stream_timeline(member) for member in members]
    creation = owner.create_group("benchmark", addresses)
    [group] = await measure_calls(f"create a group of {MEMBER_COUNT}", [creation])
    await asyncio.gather(*map(anext, timelines))

    async def send_to_group(content: bytes) -> None:
        await owner.send(group, content)
        for entry in await asyncio.gather(*map(anext, timelines)):
            assert entry.message and entry.message.content == content

    messages = (send_to_group(os.urandom(600)) for _ in range(20))
    await measure_calls("600 B to the group, until all have decrypted it", messages)


asyncio.run(measure_throughput(*sys.argv[1:]))
