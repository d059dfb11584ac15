"""Measure encrypted sending and receiving: `throughput.py NEW_DIRECTORY SENDER_URL RECIPIENT_URL`."""

import asyncio
import filecmp
import os
import sys
import time
from pathlib import Path

import vireo

MESSAGE_COUNT = 10_000
MESSAGE_BYTES = 100
CALL_COUNT = 1000


def print_rate(name: str, started_at: float, count: int = MESSAGE_COUNT) -> None:
    elapsed_seconds = time.perf_counter() - started_at
    print(f"{name}: {elapsed_seconds:.2f} s, {count / elapsed_seconds:.0f} messages/s")


def write_random_file(path: Path, length: int) -> None:
    with path.open("wb") as file:
        for offset in range(0, length, 1 << 20):
            file.write(os.urandom(min(length - offset, 1 << 20)))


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

    for length in (10_000, 5_000_000, 1 << 30):
        source, output = Path(directory, f"input-{length}"), Path(directory, f"output-{length}")
        write_random_file(source, length)
        started_at = time.perf_counter()
        attachment = await sender.upload_attachment(str(source))
        uploaded_at = time.perf_counter()
        await recipient.download_attachment(attachment, str(output))
        upload_seconds, download_seconds = (
            uploaded_at - started_at,
            time.perf_counter() - uploaded_at,
        )
        assert filecmp.cmp(source, output, shallow=False)
        print(
            f"file of {length} B: upload {upload_seconds:.3f} s, download {download_seconds:.3f} s"
        )


asyncio.run(measure_throughput(*sys.argv[1:]))
