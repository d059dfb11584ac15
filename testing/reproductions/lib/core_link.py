"""A TCP proxy in front of a relay's peer port, which limits the bandwidth of each direction."""

import asyncio
import contextlib
import socket

from .federation import PEER_PORT, Node

PROXY_PORT = PEER_PORT + 5


async def start_proxy(
    relay: Node, bytes_per_second: float, buffer_bytes: int | None = None
) -> asyncio.Server:
    """Makes the proxy the `peers.address` of `relay`, which applies it at its next start.

    `buffer_bytes` fixes its receive buffer, which the kernel otherwise grows by a varying amount.
    """

    async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            if buffer_bytes:
                writer.get_extra_info("socket").setsockopt(
                    socket.SOL_SOCKET, socket.SO_RCVBUF, buffer_bytes
                )
            while data := await reader.read(32768):
                writer.write(data)
                await writer.drain()
                await asyncio.sleep(len(data) / bytes_per_second)

    async def forward_connection(
        reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            relay_reader, relay_writer = await asyncio.open_connection(relay.host, PEER_PORT)
            await asyncio.gather(copy_bytes(reader, relay_writer), copy_bytes(relay_reader, writer))

    relay.replace_config(
        f'\naddress = "{relay.host}:{PEER_PORT}"', f'\naddress = "{relay.host}:{PROXY_PORT}"'
    )
    assert f":{PROXY_PORT}" in relay.config.read_text()
    return await asyncio.start_server(forward_connection, relay.host, PROXY_PORT)
