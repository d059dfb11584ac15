"""An asyncio client of the HTTP and WebSocket API (docs/client-api.md), and a federation that admits every account.

It needs aiohttp, PyNaCl and bech32m.
"""

import asyncio
import base64
import hashlib
import os
import random
import sys
import time
import traceback
import uuid
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any, Self

import aiohttp
from bech32m import codecs
from nacl.signing import SigningKey

from .federation import API_PORT, Federation, Node, Record

OPEN_ADMISSION = (
    '[admission]\nregistrations = "open"\nmoves = "open"\n[rate_limits]\nenabled = false\n'
)
ERROR_CODES = [
    "invalid_request",
    "invalid_signature",
    "too_large",
    "unauthorized",
    "not_admitted",
    "account_not_found",
    "account_closed",
    "not_found",
    "moved",
    "moving",
    "route_conflict",
    "device_list_conflict",
    "key_conflict",
    "key_too_old",
    "key_in_future",
    "key_out_of_order",
    "after_not_saved",
    "stale_incarnation",
    "quota_exceeded",
    "rate_limited",
    "overloaded",
    "unavailable",
    "data_damaged",
]
EXPIRY_REASONS = (
    "deadline",
    "account_not_found",
    "sender_blocked",
    "account_closed",
    "invalid_signature",
)


def encode_base64(value: bytes) -> str:
    return base64.b64encode(value).decode()


def encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*encoded, value])


def decode_id(text: str) -> bytes:
    return bytes(codecs.convertbits(codecs.bech32_decode(text)[1], 5, 8, False))


def create_key(timestamp_s: float | None = None, sequence: int | None = None) -> uuid.UUID:
    milliseconds = int((time.time() if timestamp_s is None else timestamp_s) * 1000)
    return uuid.UUID(
        int=milliseconds << 80
        | 7 << 76
        | 2 << 62
        | (time.time_ns() // 100 if sequence is None else sequence)
    )


def format_status(status: Any) -> str:
    return status if isinstance(status, str) else f"expired:{status['expired']}"


async def wait_until(predicate: Callable[[], Awaitable[object]], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not await predicate():
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(0.1)
    return True


def run_script(main: Callable[[bool], Coroutine[Any, Any, bool]]) -> None:
    """Exits with 0 if `main` returns True, with 1 if it returns False, and with 2 if it raises."""
    try:
        is_kept = asyncio.run(main("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(0 if is_kept else 1)


class OpenFederation(Federation):
    def __init__(self, *options: str, **arguments: Any) -> None:
        super().__init__(*options, **arguments)
        self.subnet = f"127.{random.SystemRandom().randint(70, 79)}.{os.getpid() % 250 + 1}"

    def add_open_relay(self, name: str, config: str = "", start: bool = True) -> Node:
        relay = self.add_relay(name, start=False)
        sections = relay.config.read_text().split("\n[")
        relay.config.write_text(
            "\n[".join(section for section in sections if not section.startswith("admission]"))
        )
        relay.append_config(OPEN_ADMISSION + config)
        if start:
            relay.start_process()
            assert relay.is_running(), relay.read_last_log_line()
        return relay


class KeyPair:
    def __init__(self, prefix: str, federation_key: bytes) -> None:
        self.signing_key, self.federation_key = SigningKey.generate(), federation_key
        self.public_key = bytes(self.signing_key.verify_key)
        self.id = codecs.bech32_encode(
            prefix, bytes(codecs.convertbits(self.public_key, 8, 5)), codecs.Encoding.BECH32M
        )

    def sign_record(self, domain: str, record: bytes) -> bytes:
        name = f"vireo/{domain}/1".encode()
        return self.signing_key.sign(
            encode_varint(len(name)) + name + self.federation_key + record
        ).signature


class Client:
    """The HTTP session that all accounts share. The relays are local child processes with self-signed certificates."""

    async def __aenter__(self) -> Self:
        self.session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=False, limit=0))
        self.federation_key = b""
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.session.close()

    async def send_request(
        self,
        relay: Node,
        method: str,
        path: str,
        body: object = None,
        token: str = "",
        timeout_s: float = 15,
    ) -> Record:
        """Returns the response's body. A transport error is a body with the `code` `connection_error`."""
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        url = f"https://{relay.host}:{API_PORT}{path}"
        try:
            async with (
                asyncio.timeout(timeout_s),
                self.session.request(method, url, json=body, headers=headers) as response,
            ):
                result = await response.json(content_type=None) or {}
                return result if isinstance(result, dict) else {result: None}
        except (aiohttp.ClientError, OSError, TimeoutError) as error:
            return {"code": "connection_error", "detail": repr(error)}

    async def create_account(
        self,
        relay: Node,
        device_count: int = 1,
        slot: int | None = None,
        replicas: Sequence[Node] = (),
    ) -> "Account":
        """`slot` fixes the first four bits of the account id, which select its partition."""
        if not self.federation_key:
            self.federation_key = decode_id(
                (await self.send_request(relay, "GET", "/v1/info"))["federation"]["id"]
            )
        account = Account(self, relay, device_count)
        while slot not in (None, account.key.public_key[0] >> 4):
            account = Account(self, relay, device_count)
        result = await account.place_route(relay, 1, 1, has_initial_state=True, replicas=replicas)
        assert "complete" in result, result
        return account


class Account:
    def __init__(self, client: Client, home: Node, device_count: int = 1) -> None:
        self.client, self.home, self.version, self.incarnation = client, home, 0, 1
        self.key = KeyPair("vireo", client.federation_key)
        self.id = self.key.id
        self.devices = [KeyPair("device", client.federation_key) for _ in range(device_count)]
        self.tokens: dict[tuple[str, int], str] = {}

    def encode_route(self, relay: Node, version: int, incarnation: int) -> bytes:
        return (
            self.key.public_key
            + encode_varint(version)
            + encode_varint(incarnation)
            + decode_id(relay.id)
            + b"\0"
        )

    def encode_devices(self, version: int) -> bytes:
        devices = b"".join(device.public_key * 2 + b"\0" for device in self.devices)
        return (
            self.key.public_key
            + encode_varint(version)
            + encode_varint(len(self.devices))
            + devices
        )

    def sign_devices(self, version: int) -> Record:
        devices = [
            {"id": key.id, "encryption_key": encode_base64(key.public_key), "revoked": False}
            for key in self.devices
        ]
        signature = self.key.sign_record("device-list", self.encode_devices(version))
        return {
            "record": {"account": self.id, "version": version, "devices": devices},
            "signature": encode_base64(signature),
        }

    async def place_route(
        self,
        relay: Node,
        version: int,
        incarnation: int,
        has_initial_state: bool = False,
        timeout_s: float = 60,
        replicas: Sequence[Node] = (),
    ) -> Record:
        """Polls a placement until it is complete, is refused for good, or `timeout_s` has passed.

        After `unavailable` it asks one of `replicas`, the nodes of `relay`, whose leader may change.
        """
        record = {
            "account": self.id,
            "version": version,
            "incarnation": incarnation,
            "home": relay.id,
            "standby": False,
        }
        signature = self.key.sign_record("route", self.encode_route(relay, version, incarnation))
        placement: Record = {"route": {"record": record, "signature": encode_base64(signature)}}
        if has_initial_state:
            placement["initial_state"] = {
                "devices": self.sign_devices(version),
                "standby_routes": [],
            }
        deadline = time.monotonic() + timeout_s
        while True:
            result = await self.client.send_request(
                relay, "POST", "/v1/placements", {"placement": placement}
            )
            if "complete" in result and version > self.version:
                self.home, self.version, self.incarnation = relay, version, incarnation
            is_retryable = result.get("code") in (
                None,
                "moving",
                "unavailable",
                "overloaded",
                "connection_error",
            )
            if "complete" in result or not is_retryable or time.monotonic() > deadline:
                return result
            if replicas and result.get("code") == "unavailable":
                relay = random.choice(replicas)
            await asyncio.sleep(0.05)

    async def move_to(self, relay: Node) -> None:
        result = await self.place_route(relay, self.version + 1, self.incarnation)
        assert "complete" in result, result

    async def recover_at(self, relay: Node) -> None:
        result = await self.place_route(
            relay, self.version + 1, self.incarnation + 1, has_initial_state=True
        )
        assert "complete" in result, result

    async def store_standby_policy(self) -> Record:
        """Allows hops of the current route version to any relay."""
        prefix = self.key.public_key + encode_varint(self.version) + encode_varint(self.incarnation)
        any_relay = self.key.sign_record("route", prefix + bytes(32) + b"\3")
        record = {"account": self.id, "version": self.version, "incarnation": self.incarnation}
        record |= {"preferred_homes": [], "any_relay": encode_base64(any_relay)}
        signature = encode_base64(
            self.key.sign_record("standby-policy", prefix + b"\0\1" + any_relay)
        )
        return await self.call_home(
            "PUT", "/v1/account/standby-policy", {"record": record, "signature": signature}
        )

    def encode_login(self, relay: Node, nonce: bytes, device_index: int) -> tuple[bytes, bytes]:
        device = self.devices[device_index]
        record = decode_id(relay.id) + nonce + self.key.public_key + device.public_key
        return record, device.sign_record("login", record)

    async def call_home(
        self, method: str, path: str, body: object = None, device_index: int = 0
    ) -> Record:
        relay = self.home
        if (relay.id, device_index) not in self.tokens:
            challenge = await self.client.send_request(relay, "POST", "/v1/challenges")
            if "code" in challenge:
                return challenge
            _, signature = self.encode_login(
                relay, base64.b64decode(challenge["nonce"]), device_index
            )
            record = {
                "relay": relay.id,
                "nonce": challenge["nonce"],
                "account": self.id,
                "device": self.devices[device_index].id,
            }
            login = {"record": record, "signature": encode_base64(signature)}
            result = await self.client.send_request(relay, "POST", "/v1/logins", login)
            if "code" in result:
                return result
            self.tokens[relay.id, device_index] = result["token"]
        result = await self.client.send_request(
            relay, method, path, body, self.tokens[relay.id, device_index]
        )
        if result.get("code") == "unauthorized":
            self.tokens.pop((relay.id, device_index), None)
        return result

    def sign_message(
        self, recipient: "Account", key: uuid.UUID, payload: bytes, device_index: int = 0
    ) -> tuple[bytes, bytes]:
        """Returns the encoded flow and the signature."""
        device = self.devices[device_index]
        flow = self.key.public_key + device.public_key + recipient.key.public_key
        return flow, device.sign_record(
            "envelope", hashlib.sha256(b"\0" + flow + key.bytes + payload).digest()
        )

    def encode_envelope(
        self,
        recipient: "Account",
        key: uuid.UUID,
        payload: bytes,
        device_index: int = 0,
        is_valid: bool = True,
    ) -> bytes:
        flow, signature = self.sign_message(
            recipient, key, payload if is_valid else b"other" + payload, device_index
        )
        return flow + key.bytes + encode_varint(len(payload)) + payload + b"\0" + signature

    async def submit_message(
        self, recipient: "Account", key: uuid.UUID, payload: bytes, device_index: int = 0
    ) -> str:
        """Submits over HTTP, and returns the status or the error code."""
        _, signature = self.sign_message(recipient, key, payload, device_index)
        flow = {
            "sender": self.id,
            "device": self.devices[device_index].id,
            "recipient": recipient.id,
        }
        message = {"flow": flow, "key": str(key), "ciphertext": encode_base64(payload)}
        envelope = {"message": message, "proof": [], "signature": encode_base64(signature)}
        body = {"envelope": envelope, "after": None, "incarnation": self.incarnation}
        result = await self.call_home("POST", "/v1/messages", body, device_index)
        return result.get("code") or format_status(result["status"])

    async def get_status(self, key: uuid.UUID) -> str:
        result = await self.call_home("GET", f"/v1/messages/{key}")
        return result.get("code") or format_status(result["status"])

    async def wait_for_verdict(self, key: uuid.UUID, timeout_s: float = 20) -> str:
        async def is_resolved() -> bool:
            return await self.get_status(key) not in ("pending", "overdue")

        await wait_until(is_resolved, timeout_s)
        return await self.get_status(key)

    async def read_entries(self, after: int = 0, device_index: int = 0) -> list[Record]:
        entries: list[Record] = []
        while True:
            path = f"/v1/timeline?after={after}&incarnation={self.incarnation}"
            page = await self.call_home("GET", path, device_index=device_index)
            assert "entries" in page, page
            if not page["entries"]:
                return entries
            entries += page["entries"]
            after = entries[-1]["position"]

    async def read_payloads(self) -> list[bytes]:
        events = [
            entry["event"] for entry in await self.read_entries() if "message" in entry["event"]
        ]
        return [base64.b64decode(event["message"]["message"]["ciphertext"]) for event in events]

    async def open_socket(
        self, device_index: int = 0, on_frame: Callable[[tuple], None] | None = None
    ) -> "Socket":
        """Returns a logged-in WebSocket, or raises `SocketError`."""
        relay = self.home
        try:
            async with asyncio.timeout(10):
                stream = await self.client.session.ws_connect(
                    f"wss://{relay.host}:{API_PORT}/v1/socket", max_msg_size=0
                )
                hello = (await stream.receive()).data
        except (aiohttp.ClientError, OSError, TimeoutError) as error:
            raise SocketError({"code": "connection_error", "detail": repr(error)}) from error
        if not isinstance(hello, bytes) or hello[0] != 0:
            await stream.close()
            raise SocketError({"code": "connection_error", "detail": repr(hello)})
        socket = Socket(stream, on_frame or (lambda _: None))
        result = await (
            await socket.start_request(
                b"\0" + b"".join(self.encode_login(relay, hello[-32:], device_index))
            )
        )
        if "code" in result:
            await socket.close()
            raise SocketError(result)
        socket.route = result["route"]
        return socket


class SocketError(Exception):
    pass


class Decoder:
    def __init__(self, data: bytes) -> None:
        self.data, self.offset = data, 0

    def read_bytes(self, length: int) -> bytes:
        self.offset += length
        return self.data[self.offset - length : self.offset]

    def read_varint(self) -> int:
        value = shift = 0
        while True:
            byte = self.data[self.offset]
            self.offset += 1
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                return value
            shift += 7

    def read_status(self) -> str:
        name = ("pending", "overdue", "delivered", "expired", "unknown")[self.read_varint()]
        return f"expired:{EXPIRY_REASONS[self.read_varint()]}" if name == "expired" else name

    def read_route(self) -> Record:
        self.read_bytes(32)
        route = {
            "version": self.read_varint(),
            "incarnation": self.read_varint(),
            "home": self.read_bytes(32),
        }
        route["hop_count"] = self.read_varint() // 2
        self.read_bytes(128)
        return route

    def read_error(self) -> Record:
        error: Record = {
            "code": ERROR_CODES[self.read_varint()],
            "detail": self.read_bytes(self.read_varint()).decode(),
        }
        return error | {"route": self.read_route() if self.read_varint() else None}

    def read_entry(self) -> Record:
        entry: Record = {
            "incarnation": self.read_varint(),
            "position": self.read_varint(),
            "appended_at": self.read_varint(),
        }
        entry["kind"] = kind = ("message", "expired", "unknown", "reset")[self.read_varint()]
        if kind != "reset":
            entry["flow"], entry["key"] = self.read_bytes(96), self.read_bytes(16)
        if kind == "message":
            entry["payload"] = self.read_bytes(self.read_varint())
        elif kind == "expired":
            entry["kind"] = f"expired:{EXPIRY_REASONS[self.read_varint()]}"
        return entry

    def read_result(self) -> Record:
        if self.read_varint():
            return self.read_error()
        match self.read_varint():
            case 0:
                kind = self.read_varint()
                if kind in (1, 2):
                    return {"status": self.read_status()}
                return {"route": self.read_route()} if kind == 4 else {"kind": kind}
            case 1:
                names = ("incarnation", "first_retained_position", "last_position")
                return {name: self.read_varint() for name in names}
        return {}


class Socket:
    """Passes `("subscribed", result)`, `("entry", entry)`, `("resolved", key, status)` and `("closing", error)` to `on_frame`."""

    def __init__(
        self, stream: aiohttp.ClientWebSocketResponse, on_frame: Callable[[tuple], None]
    ) -> None:
        self.stream, self.on_frame, self.last_request_id = stream, on_frame, 0
        self.route: Record = {}
        self.requests: dict[int, asyncio.Future[Record]] = {}
        self.reader = asyncio.create_task(self.read_frames())

    async def read_frames(self) -> None:
        try:
            async for message in self.stream:
                if message.type != aiohttp.WSMsgType.BINARY:
                    break
                decoder = Decoder(message.data)
                match decoder.read_varint():
                    case 1:
                        request_id, result = decoder.read_varint(), decoder.read_result()
                        if "first_retained_position" in result:
                            self.on_frame(("subscribed", result))
                        if request_id and not (future := self.requests.pop(request_id)).done():
                            future.set_result(result)
                    case 2:
                        self.on_frame(("entry", decoder.read_entry()))
                    case 3:
                        self.on_frame(("resolved", decoder.read_bytes(16), decoder.read_status()))
                    case 5:
                        self.on_frame(("closing", decoder.read_error()))
        finally:
            for future in self.requests.values():
                if not future.done():
                    future.set_result({"code": "connection_error"})

    async def send_frame(self, frame: bytes) -> None:
        try:
            await self.stream.send_bytes(frame)
        except (aiohttp.ClientError, OSError):
            self.reader.cancel()

    async def start_request(self, request: bytes) -> "asyncio.Future[Record]":
        future = asyncio.get_running_loop().create_future()
        if self.reader.done():
            future.set_result({"code": "connection_error"})
            return future
        self.last_request_id += 1
        self.requests[self.last_request_id] = future
        await self.send_frame(encode_varint(self.last_request_id) + request)
        return future

    async def start_submit(
        self, envelope: bytes, after: uuid.UUID | None = None, incarnation: int = 1
    ) -> "asyncio.Future[Record]":
        return await self.start_request(
            b"\1\0"
            + envelope
            + (b"\1" + after.bytes if after else b"\0")
            + encode_varint(incarnation)
        )

    async def close(self) -> None:
        self.reader.cancel()
        try:
            async with asyncio.timeout(0.5):
                await self.stream.close()
        except TimeoutError:
            pass
