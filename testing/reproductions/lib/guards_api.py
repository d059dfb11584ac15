"""A synchronous client of the HTTP API (docs/client-api.md), with the encodings of docs/protocol.md and docs/encryption.md."""

import base64
import hashlib
import http.client
import json
import os
import socket
import ssl
import sys
import time
import traceback
import uuid
from collections.abc import Callable, Iterable
from typing import Any, NoReturn

from bech32m import codecs
from nacl.signing import SigningKey

from .federation import API_PORT, Node

Json = dict[str, Any]
# The relays are local child processes with self-signed certificates.
TLS_CONTEXT = ssl._create_unverified_context()
PURPOSE_MESSAGE, PURPOSE_NOTICE = 0, 2


def run_reproduction(observe_bug: Callable[[bool], bool]) -> NoReturn:
    """Exits with 1 if `observe_bug(is_control)` returns true, with 0 if false, and with 2 if it raises."""
    try:
        is_observed = observe_bug("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(is_observed))


def encode_base64(value: bytes) -> str:
    return base64.b64encode(value).decode()


def encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*encoded, value])


def encode_bytes(value: bytes) -> bytes:
    return encode_varint(len(value)) + value


def encode_list(items: Iterable[bytes]) -> bytes:
    encoded_items = list(items)
    return encode_varint(len(encoded_items)) + b"".join(encoded_items)


def encode_option(value: bytes | None) -> bytes:
    return b"\0" if value is None else b"\1" + value


def decode_id(text: str) -> bytes:
    return bytes(codecs.convertbits(codecs.bech32_decode(text)[1], 5, 8, False))


def encode_id(prefix: str, public_key: bytes) -> str:
    return codecs.bech32_encode(
        prefix, bytes(codecs.convertbits(public_key, 8, 5)), codecs.Encoding.BECH32M
    )


def create_message_key(timestamp_ms: int, sequence: int = 0) -> bytes:
    return (timestamp_ms << 80 | 7 << 76 | 2 << 62 | sequence).to_bytes(16)


class Connection:
    def __init__(self, relay: Node) -> None:
        self.relay = relay
        self.connection = http.client.HTTPSConnection(
            relay.host, API_PORT, context=TLS_CONTEXT, timeout=40
        )

    def send_request(
        self, method: str, path: str, body: object = None, token: str | None = None
    ) -> tuple[int, Any]:
        """Returns the status and the decoded body. It repeats the request once on a new connection."""
        headers = {"Content-Type": "application/json"} | (
            {"Authorization": f"Bearer {token}"} if token else {}
        )
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        for attempt in range(2):
            try:
                self.connection.request(method, path, data, headers)
                self.response = self.connection.getresponse()
                content = self.response.read()
                return self.response.status, json.loads(content) if content else None
            except (OSError, http.client.HTTPException):
                self.connection.close()
                if attempt == 1:
                    raise
        raise AssertionError("unreachable")


class KeyPair:
    def __init__(self, prefix: str, federation_id: str) -> None:
        self.signing_key, self.federation_id = SigningKey.generate(), federation_id
        self.public_key = bytes(self.signing_key.verify_key)
        self.id = encode_id(prefix, self.public_key)

    def sign_record(self, domain: str, record: bytes) -> bytes:
        content = (
            encode_bytes(f"vireo/{domain}/1".encode()) + decode_id(self.federation_id) + record
        )
        return self.signing_key.sign(content).signature


class ApiAccount:
    """An account that is registered through the HTTP API. Its payloads are whatever the caller encodes."""

    def __init__(
        self, relay: Node, device_count: int = 1, invite: str | None = None, register: bool = True
    ) -> None:
        self.relay, self.connection = relay, Connection(relay)
        self.federation_id = self.connection.send_request("GET", "/v1/info")[1]["federation"]["id"]
        self.key = KeyPair("vireo", self.federation_id)
        self.id, self.incarnation, self.sequence = self.key.id, 1, 0
        self.devices = [KeyPair("device", self.federation_id) for _ in range(device_count)]
        self.tokens: dict[str, str] = {}
        if register:
            status, body = self.place_account(
                relay, 1, 1, self.sign_device_list()[0], invite or relay.create_invite()
            )
            assert status == 200, f"registration: {status} {body}"

    def sign_route(self, version: int, incarnation: int, home: str) -> Json:
        record = {
            "account": self.id,
            "version": version,
            "incarnation": incarnation,
            "home": home,
            "standby": False,
        }
        encoded = (
            self.key.public_key
            + encode_varint(version)
            + encode_varint(incarnation)
            + decode_id(home)
            + b"\0"
        )
        return {
            "record": record,
            "signature": encode_base64(self.key.sign_record("route", encoded)),
        }

    def sign_device_list(
        self,
        version: int = 1,
        devices: list[KeyPair] | None = None,
        revoked: Iterable[KeyPair] = (),
    ) -> tuple[Json, bytes]:
        """Returns the signed list as JSON and in the binary encoding."""
        rows = [
            (device, device in revoked) for device in (self.devices if devices is None else devices)
        ]
        encoded = self.key.public_key + encode_varint(version)
        encoded += encode_list(
            device.public_key * 2 + bytes([is_revoked]) for device, is_revoked in rows
        )
        signature = self.key.sign_record("device-list", encoded)
        listed = [
            {
                "id": device.id,
                "encryption_key": encode_base64(device.public_key),
                "revoked": is_revoked,
            }
            for device, is_revoked in rows
        ]
        record = {"account": self.id, "version": version, "devices": listed}
        return {"record": record, "signature": encode_base64(signature)}, encoded + signature

    def place_account(
        self,
        relay: Node,
        version: int,
        incarnation: int,
        devices: Json | None,
        invite: str | None = None,
    ) -> tuple[int, Any]:
        """Repeats the placement until it is complete or refused, for at most 60 s."""
        initial_state = devices and {"devices": devices, "standby_routes": []}
        placement = {
            "route": self.sign_route(version, incarnation, relay.id),
            "initial_state": initial_state,
        }
        connection, deadline = Connection(relay), time.monotonic() + 60
        while time.monotonic() < deadline:
            status, body = connection.send_request(
                "POST", "/v1/placements", {"placement": placement, "invite": invite}
            )
            if status == 200 and "complete" in body:
                self.relay, self.connection, self.incarnation, self.tokens = (
                    relay,
                    connection,
                    incarnation,
                    {},
                )
                return status, body
            if status not in (200, 503):
                return status, body
            time.sleep(0.05)
        raise TimeoutError(f"placement of version {version}: {body}")

    def log_in(self, device: KeyPair, connection: Connection | None = None) -> tuple[int, Any]:
        connection = connection or self.connection
        nonce = connection.send_request("POST", "/v1/challenges")[1]["nonce"]
        encoded = (
            decode_id(connection.relay.id)
            + base64.b64decode(nonce)
            + self.key.public_key
            + device.public_key
        )
        device_id = encode_id("device", device.public_key)
        record = {
            "relay": connection.relay.id,
            "nonce": nonce,
            "account": self.id,
            "device": device_id,
        }
        login = {"record": record, "signature": encode_base64(device.sign_record("login", encoded))}
        return connection.send_request("POST", "/v1/logins", login)

    def call_api(
        self, method: str, path: str, body: object = None, device: KeyPair | None = None
    ) -> tuple[int, Any]:
        device = device or self.devices[0]
        if device.id not in self.tokens:
            status, login = self.log_in(device)
            if status != 200:
                return status, login
            self.tokens[device.id] = login["token"]
        return self.connection.send_request(method, path, body, self.tokens[device.id])

    def create_key(self) -> bytes:
        self.sequence += 1
        return create_message_key(int(time.time() * 1000), self.sequence)

    def sign_envelope(
        self, recipient: str, key: bytes, ciphertext: bytes, device: KeyPair | None = None
    ) -> tuple[Json, bytes]:
        """Returns the envelope as JSON and in the binary encoding."""
        device = device or self.devices[0]
        prefix = self.key.public_key + device.public_key + decode_id(recipient) + key
        signature = device.sign_record(
            "envelope", hashlib.sha256(b"\0" + prefix + ciphertext).digest()
        )
        flow = {"sender": self.id, "device": device.id, "recipient": recipient}
        message = {
            "flow": flow,
            "key": str(uuid.UUID(bytes=key)),
            "ciphertext": encode_base64(ciphertext),
        }
        envelope = {"message": message, "proof": [], "signature": encode_base64(signature)}
        return envelope, prefix + encode_bytes(ciphertext) + b"\0" + signature

    def submit_message(
        self, recipient: str, ciphertext: bytes, device: KeyPair | None = None
    ) -> tuple[int, Any]:
        envelope = self.sign_envelope(recipient, self.create_key(), ciphertext, device)[0]
        return self.call_api(
            "POST",
            "/v1/messages",
            {"envelope": envelope, "after": None, "incarnation": self.incarnation},
            device,
        )

    def deliver_message(self, recipient: str, ciphertext: bytes) -> None:
        """Submits a message and waits up to 20 s for the status `delivered`."""
        status, body = self.submit_message(recipient, ciphertext)
        deadline = time.monotonic() + 20
        while status == 200 and body["status"] == "pending" and time.monotonic() < deadline:
            time.sleep(0.02)
            status, body = self.call_api("GET", f"/v1/messages/{body['key']}")
        assert status == 200 and body["status"] == "delivered", f"delivery: {status} {body}"

    def encode_payload(
        self, purpose: int, content: bytes, wrapped_keys: Iterable[bytes] = ()
    ) -> bytes:
        """Encodes the record that the client library expects as a ciphertext."""
        return (
            encode_varint(purpose)
            + self.sign_device_list()[1]
            + encode_list(wrapped_keys)
            + encode_bytes(content)
        )

    def encode_offer(self, devices: list[str], message_count: int) -> bytes:
        """Encodes the notice `Offer` for `message_count` random message ids."""
        originals = (os.urandom(16) + self.create_key() for _ in range(message_count))
        return self.encode_payload(
            PURPOSE_NOTICE, b"\7" + encode_list(map(decode_id, devices)) + encode_list(originals)
        )


class WebSocket:
    """A logged-in connection to `/v1/socket` of the account's home."""

    def __init__(self, account: ApiAccount) -> None:
        relay, device = account.relay, account.devices[0]
        self.socket = TLS_CONTEXT.wrap_socket(
            socket.create_connection((relay.host, API_PORT), timeout=40)
        )
        self.socket.sendall(
            b"GET /v1/socket HTTP/1.1\r\nHost: relay\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
            b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"
        )
        self.reader = self.socket.makefile("rb")
        while self.reader.readline().strip():
            pass
        login = (
            decode_id(relay.id)
            + self.read_frame()[-32:]
            + account.key.public_key
            + device.public_key
        )
        assert (
            self.send_requests([b"\0" + login + device.sign_record("login", login)])[0][0] == 0
        ), "login refused"

    def send_requests(self, requests: list[bytes]) -> list[bytes]:
        """Pipelines `requests`, and returns the results in order of arrival. Each starts with 0, or 1 for an error."""
        frames = (b"\1" + request for request in requests)
        self.socket.sendall(
            b"".join(
                b"\x82" + encode_frame_length(len(frame)) + bytes(4) + frame for frame in frames
            )
        )
        results: list[bytes] = []
        while len(results) < len(requests):
            if (frame := self.read_frame()).startswith(b"\1\1"):
                results.append(frame[2:])
        return results

    def read_frame(self) -> bytes:
        while True:
            opcode, length = self.reader.read(2)
            if length >= 126:
                length = int.from_bytes(self.reader.read(2 if length == 126 else 8))
            payload = self.reader.read(length)
            if opcode & 0x0F == 2:
                return payload


def encode_frame_length(length: int) -> bytes:
    """Encodes the length of a masked WebSocket frame."""
    if length < 126:
        return bytes([0x80 | length])
    return b"\xfe" + length.to_bytes(2) if length < 65536 else b"\xff" + length.to_bytes(8)
