"""Shared code of the leads-client-* reproductions: an encrypting client of the HTTP API, and a proxy for one process."""

import base64
import hmac
import os
import socket
import subprocess
from collections.abc import Iterable

from nacl.bindings import (
    crypto_aead_chacha20poly1305_ietf_encrypt,
    crypto_scalarmult,
    crypto_scalarmult_base,
)

from .conditions import SlowLink, start_thread
from .federation import Node
from .guards_api import (
    PURPOSE_MESSAGE,
    ApiAccount,
    Json,
    KeyPair,
    decode_id,
    encode_base64,
    encode_bytes,
    encode_list,
    encode_varint,
)


def derive_key(secret: bytes, info: bytes, length: int) -> bytes:
    """Computes HKDF-SHA-256 with a zero salt."""
    key, output, block = hmac.digest(bytes(32), secret, "sha256"), b"", b""
    while len(output) < length:
        block = hmac.digest(key, block + info + bytes([len(output) // 32 + 1]), "sha256")
        output += block
    return output[:length]


def get_identity_secret(device: KeyPair) -> bytes:
    return hmac.digest(bytes(device.signing_key), b"identity", "sha256")


def wrap_content_key(
    device: KeyPair, recipient_device: str, identity_key: bytes, prekey: bytes, content_key: bytes
) -> bytes:
    """Returns a wrapped key whose message is the first of a new Olm session (version 1)."""
    identity_secret, base_secret = get_identity_secret(device), os.urandom(32)
    pairs = [(identity_secret, prekey), (base_secret, identity_key), (base_secret, prekey)]
    chain_key = derive_key(b"".join(crypto_scalarmult(*pair) for pair in pairs), b"OLM_ROOT", 64)[
        32:
    ]
    keys = derive_key(hmac.digest(chain_key, b"\1", "sha256"), b"OLM_KEYS", 80)
    command = ["openssl", "enc", "-aes-256-cbc", "-K", keys[:32].hex(), "-iv", keys[64:].hex()]
    ciphertext = subprocess.run(command, input=content_key, capture_output=True, check=True).stdout
    inner = (
        b"\x03\x0a"
        + encode_bytes(crypto_scalarmult_base(os.urandom(32)))
        + b"\x10\x00\x22"
        + encode_bytes(ciphertext)
    )
    inner += hmac.digest(keys[32:64], inner, "sha256")[:8]
    base_key = crypto_scalarmult_base(base_secret)
    fields = {
        0x0A: prekey,
        0x12: base_key,
        0x1A: crypto_scalarmult_base(identity_secret),
        0x22: inner,
    }
    message = b"\x03" + b"".join(
        bytes([tag]) + encode_bytes(value) for tag, value in fields.items()
    )
    return decode_id(recipient_device) + base_key[:8] + encode_varint(0) + encode_bytes(message)


class EncryptingAccount(ApiAccount):
    """An account that publishes prekeys and encrypts as docs/encryption.md describes. It does not decrypt."""

    def __init__(self, relay: Node, device_count: int = 1) -> None:
        super().__init__(relay, device_count)
        key = self.fallback_key = crypto_scalarmult_base(os.urandom(32))
        for device in self.devices:
            signature = device.sign_record("prekey", device.public_key + key + b"\1")
            prekey = {
                "record": {"device": device.id, "key": encode_base64(key), "fallback": True},
                "signature": encode_base64(signature),
            }
            status, body = self.call_api(
                "POST", "/v1/account/prekeys", {"sequence": 1, "prekeys": [prekey]}, device
            )
            assert status == 204, f"prekey upload: {status} {body}"

    def sign_device_list(
        self,
        version: int = 1,
        devices: list[KeyPair] | None = None,
        revoked: Iterable[KeyPair] = (),
    ) -> tuple[Json, bytes]:
        rows = [
            (device, crypto_scalarmult_base(get_identity_secret(device)), device in revoked)
            for device in devices or self.devices
        ]
        encoded = self.key.public_key + encode_varint(version)
        encoded += encode_list(
            device.public_key + key + bytes([is_revoked]) for device, key, is_revoked in rows
        )
        signature = self.key.sign_record("device-list", encoded)
        listed = [
            {"id": device.id, "encryption_key": encode_base64(key), "revoked": is_revoked}
            for device, key, is_revoked in rows
        ]
        record = {"account": self.id, "version": version, "devices": listed}
        return {"record": record, "signature": encode_base64(signature)}, encoded + signature

    def query_keys(self, account: str, claim_devices: list[str]) -> Json:
        status, body = self.call_api(
            "POST", "/v1/key-queries", {"account": account, "claim_devices": claim_devices}
        )
        assert status == 200, f"key query: {status} {body}"
        return body

    def send_content(
        self, recipient: str, content: bytes, device_list: bytes | None = None
    ) -> None:
        """Encrypts `content` for the first device of `recipient`, and waits until the home has saved it."""
        listed = self.query_keys(recipient, [])["devices"]["record"]["devices"][0]
        prekey = base64.b64decode(
            self.query_keys(recipient, [listed["id"]])["prekeys"][0]["record"]["key"]
        )
        device, content_key, key = self.devices[0], os.urandom(32), self.create_key()
        wrapped_key = wrap_content_key(
            device, listed["id"], base64.b64decode(listed["encryption_key"]), prekey, content_key
        )
        associated_data = self.key.public_key + device.public_key + decode_id(recipient) + key
        ciphertext = crypto_aead_chacha20poly1305_ietf_encrypt(
            content, associated_data, bytes(12), content_key
        )
        header = (
            bytes(40) + b"\1" + encode_bytes(os.urandom(16) + b"\0" + self.fallback_key + b"\0")
        )
        payload = encode_varint(PURPOSE_MESSAGE) + (device_list or self.sign_device_list()[1])
        envelope = self.sign_envelope(
            recipient, key, payload + encode_list([wrapped_key, header]) + encode_bytes(ciphertext)
        )[0]
        status, body = self.call_api(
            "POST", "/v1/messages", {"envelope": envelope, "after": None, "incarnation": 1}
        )
        assert status == 200, f"submit: {status} {body}"


class ConnectProxy(SlowLink):
    """An HTTP CONNECT proxy for `HTTPS_PROXY`. It connects only to 127.0.0.1, at the requested port."""

    def accept_connections(self, listener: socket.socket, target_port: int) -> None:
        while True:
            start_thread(self.open_tunnel, listener.accept()[0])

    def open_tunnel(self, client: socket.socket) -> None:
        try:
            request = b""
            while not request.endswith(b"\r\n\r\n") and (byte := client.recv(1)):
                request += byte
            target = socket.create_connection(
                ("127.0.0.1", int(request.split()[1].rsplit(b":", 1)[1]))
            )
            client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        except (OSError, IndexError):
            return client.close()
        start_thread(self.read_segments, client, target, True)
        start_thread(self.read_segments, target, client, False)

    def create_environment(self) -> dict[str, str]:
        """Starts the proxy, and returns the environment of a process that uses it."""
        environment = {
            name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")
        }
        return environment | {"HTTPS_PROXY": f"http://127.0.0.1:{self.start_proxy(0)}"}
