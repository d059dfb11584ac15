"""Each source of certificates, against Pebble, nginx and OpenSSL."""

import json
import re
import socket
import ssl
import time
from datetime import UTC, datetime, timedelta
from http.client import HTTPSConnection

from conftest import Relay, fetch_metrics, wait_until
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat


def create_certificate(federation, name):
    """Writes NAME.pem and NAME.key for localhost, trusts the certificate, and returns it."""
    federation.run_process(
        *[
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-days",
            "1",
            "-subj",
            "/CN=localhost",
        ],
        *["-addext", "subjectAltName=DNS:localhost", "-addext", "basicConstraints=CA:FALSE"],
        *f"-keyout {name}.key -out {name}.pem".split(),
    )
    certificate = (federation.directory / f"{name}.pem").read_text()
    (federation.directory / "roots.pem").write_text(certificate)
    return certificate


def fetch_certificate(port):
    try:
        return ssl.get_server_certificate(("localhost", port))
    except OSError:
        return None


def fetch_session(context, port, session):
    """Returns the TLS session of a new connection, and whether it has resumed `session`."""
    connection = socket.create_connection(("localhost", port))
    with context.wrap_socket(connection, server_hostname="localhost", session=session) as stream:
        # Tickets arrive after the handshake.
        stream.sendall(b"GET /v1/info HTTP/1.1\r\nHost: localhost\r\n\r\n")
        stream.recv()
        return stream.session, stream.session_reused


def get_tls_finding(relay):
    return next(
        line for line in relay.run_admin("doctor", check=False) if line.get("check") == "tls"
    )


def assert_delivery(relay):
    assert get_tls_finding(relay)["severity"] == "ok"
    account = relay.create_account("user")
    [result] = relay.federation.run_vireo("--profile=user", "send", account, "text", "--wait")
    assert result["status"] == "delivered"


def test_acme_certificate_is_issued_and_survives_a_restart(federation):
    create_certificate(federation, "pebble")
    relay = Relay(federation)
    port = federation.reserve_ports(2)
    config = {
        "listenAddress": f"127.0.0.1:{port}",
        "managementListenAddress": f"127.0.0.1:{port + 1}",
        "certificate": "pebble.pem",
        "privateKey": "pebble.key",
        "tlsPort": relay.port,
    }
    (federation.directory / "pebble.json").write_text(json.dumps({"pebble": config}))
    federation.environment |= {"PEBBLE_VA_NOSLEEP": "1", "PEBBLE_WFE_NONCEREJECT": "0"}
    pebble = federation.start_process("pebble", "-config", "pebble.json")
    acme = f'tls.acme.directory_url = "https://localhost:{port}/dir"'
    relay.replace_in_config('tls = "self_signed"', acme)
    relay.start()
    certificate = wait_until(lambda: fetch_certificate(relay.port))
    assert "UnknownIssuer" in get_tls_finding(relay)["detail"]

    roots_path = federation.directory / "roots.pem"
    connection = HTTPSConnection(
        "localhost", port + 1, context=ssl.create_default_context(cafile=roots_path)
    )
    connection.request("GET", "/roots/0")
    roots_path.write_bytes(connection.getresponse().read())
    pebble.kill()
    relay.process.terminate()
    assert relay.process.wait() == 0
    relay.start()
    assert wait_until(lambda: fetch_certificate(relay.port)) == certificate
    assert (relay.config_path.parent / "acme").stat().st_mode & 0o777 == 0o700
    assert_delivery(relay)


def test_renewed_certificate_files_are_served_without_a_restart(federation):
    first = create_certificate(federation, "relay")
    relay = Relay(
        federation, "--certificate-file=relay.pem", "--private-key-file=relay.key"
    ).start()
    assert fetch_certificate(relay.port) == first
    context = ssl.create_default_context(cadata=first)
    session, _ = fetch_session(context, relay.port, None)
    assert fetch_session(context, relay.port, session)[1]
    second = create_certificate(federation, "relay")
    wait_until(lambda: fetch_certificate(relay.port) == second)
    context.load_verify_locations(cadata=second)
    assert not fetch_session(context, relay.port, session)[1]
    assert_delivery(relay)


def write_certificate(federation, start_days, end_days):
    """Like `create_certificate` for "relay", with a validity in days from now."""
    key = ec.generate_private_key(ec.SECP256R1())
    name = x509.Name.from_rfc4514_string("CN=localhost")
    start, end = (datetime.now(UTC) + timedelta(days) for days in [start_days, end_days])
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, start, end)
    names = x509.SubjectAlternativeName([x509.DNSName("localhost")])
    certificate = builder.add_extension(names, False).sign(key, SHA256())
    pem = certificate.public_bytes(Encoding.PEM)
    key_pem = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    (federation.directory / "relay.key").write_bytes(key_pem)
    (federation.directory / "relay.pem").write_bytes(pem)
    with (federation.directory / "roots.pem").open("ab") as roots:
        roots.write(pem)
    return pem.decode()


def test_expiring_certificate_is_reported_and_an_expired_one_is_refused(federation, capfd):
    expiring = write_certificate(federation, -88, 2)
    options = ["--certificate-file=relay.pem", "--private-key-file=relay.key"]
    relay = Relay(federation, *options).start()
    finding = get_tls_finding(relay)
    assert finding["severity"] == "warning" and "expires in" in finding["detail"], finding
    metrics = fetch_metrics(relay.config_path)
    deadline = int(re.search(r"^vireo_api_certificate_\w+ (\d+)", metrics, re.MULTILINE)[1])
    assert round((deadline - time.time()) / 86400) == 2 - 14

    write_certificate(federation, -90, -1)
    wait_until(lambda: "certificate_file expired" in capfd.readouterr().err)
    assert fetch_certificate(relay.port) == expiring


def test_relay_serves_behind_a_reverse_proxy(federation):
    create_certificate(federation, "proxy")
    port = federation.reserve_ports()
    relay = Relay(federation, f"--proxy-port={port}").start()
    config = f"""
        daemon off; master_process off; pid nginx.pid; events {{}}
        http {{ access_log off; server {{
            listen 127.0.0.1:{relay.port} ssl;
            ssl_protocols TLSv1.3;
            ssl_certificate proxy.pem;
            ssl_certificate_key proxy.key;
            location / {{
                proxy_pass http://127.0.0.1:{port};
                proxy_http_version 1.1;
                proxy_set_header Upgrade $http_upgrade;
                proxy_set_header Connection $http_connection;
                proxy_set_header X-Forwarded-For $remote_addr;
            }}
        }} }}"""
    (federation.directory / "nginx.conf").write_text(config)
    federation.start_process(
        "nginx", "-p", federation.directory, "-c", "nginx.conf", "-e", "stderr"
    )
    wait_until(lambda: fetch_certificate(relay.port))
    assert_delivery(relay)
