"""Wake-ups, against a TLS 1.2 server and an independent implementation of RFC 8291."""

import base64
import queue
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

import http_ece
from conftest import TIMEOUT_SECONDS, Relay
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from test_tls import create_certificate

RETRY_AFTER_SECONDS = 7


def test_encrypted_wake_up_is_retried_after_the_requested_delay(federation, capfd):
    requests = queue.Queue()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            requests.put((time.monotonic(), self.path, self.headers, body))
            self.send_response(429)
            self.send_header("Retry-After", RETRY_AFTER_SECONDS)
            self.end_headers()

    create_certificate(federation, "push")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.load_cert_chain(federation.directory / "push.pem", federation.directory / "push.key")
    server = HTTPServer(("127.0.0.1", 0), Handler)
    server.socket = context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()

    key, secret = ec.generate_private_key(ec.SECP256R1()), bytes(range(16))
    public_key = key.public_key().public_bytes(Encoding.X962, PublicFormat.UncompressedPoint)
    p256dh, auth = (base64.urlsafe_b64encode(value).decode() for value in (public_key, secret))
    endpoint = f"https://localhost:{server.server_port}/secret-path#p256dh={p256dh}&auth={auth}"
    relay = Relay(federation).start()
    recipient = relay.create_account("recipient")
    relay.create_account("sender")
    federation.run_vireo("--profile=recipient", "device", "push", endpoint)
    federation.run_vireo("--profile=sender", "send", recipient, "text", "--wait")

    received_at, path, headers, body = requests.get(timeout=TIMEOUT_SECONDS)
    assert (path, headers["Content-Encoding"]) == ("/secret-path", "aes128gcm")
    assert http_ece.decrypt(body, private_key=key, auth_secret=secret) == b"wake-up"
    assert base64.urlsafe_b64decode(headers["Topic"])
    retried_at, *_ = requests.get(timeout=TIMEOUT_SECONDS)
    server.shutdown()
    assert retried_at - received_at >= RETRY_AFTER_SECONDS
    warning = next(line for line in capfd.readouterr().err.splitlines() if "wake-up failed" in line)
    assert "429" in warning and "secret-path" not in warning
