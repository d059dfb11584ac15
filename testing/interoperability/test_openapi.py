"""The HTTP API against its own OpenAPI document, with schemathesis."""

import base64
import json
import sys

import requests
from bech32m import codecs as bech32
from conftest import Relay, wait_until
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey


def parse_id(text):
    return bytes(bech32.convertbits(bech32.bech32_decode(text)[1], 5, 8, False))


def format_id(prefix, public_key):
    return bech32.bech32_encode(
        prefix, bytes(bech32.convertbits(public_key, 8, 5)), bech32.Encoding.BECH32M
    )


def encode_base64(data):
    return base64.b64encode(data).decode()


def register_and_log_in(relay):
    """Follows docs/client-api.md and returns a bearer token."""

    def call_api(method, path, body=None):
        response = requests.request(method, relay.url + path, json=body, verify=False)
        assert response.ok, response.text
        return response.json()

    def sign_record(key, domain, record, encoding):
        signed_bytes = bytes([len(domain)]) + domain.encode() + federation_id + encoding
        return {"record": record, "signature": encode_base64(key.sign(signed_bytes))}

    federation_id = parse_id(call_api("GET", "/v1/info")["federation"]["id"])
    account_key, device_key = Ed25519PrivateKey.generate(), Ed25519PrivateKey.generate()
    account, device = (key.public_key().public_bytes_raw() for key in (account_key, device_key))
    account_id, device_id = format_id("vireo", account), format_id("device", device)

    record = {
        "account": account_id,
        "version": 1,
        "incarnation": 1,
        "home": relay.id,
        "standby": False,
    }
    route = sign_record(
        account_key, "vireo/route/1", record, account + b"\1\1" + parse_id(relay.id) + b"\0"
    )
    entry = {"id": device_id, "encryption_key": encode_base64(bytes(32)), "revoked": False}
    record = {"account": account_id, "version": 1, "devices": [entry]}
    devices = sign_record(
        account_key, "vireo/device-list/1", record, account + b"\1\1" + device + bytes(33)
    )
    placement = {"route": route, "initial_state": {"devices": devices, "standby_routes": []}}
    request = {"placement": placement, "invite": relay.run_admin("invite", "create")[0]["code"]}
    wait_until(lambda: "complete" in call_api("POST", "/v1/placements", request))

    nonce = call_api("POST", "/v1/challenges")["nonce"]
    record = {"relay": relay.id, "nonce": nonce, "account": account_id, "device": device_id}
    encoding = parse_id(relay.id) + base64.b64decode(nonce) + account + device
    return call_api(
        "POST", "/v1/logins", sign_record(device_key, "vireo/login/1", record, encoding)
    )["token"]


def restrict_schemas(value, pattern, allowed_values):
    """Limits each schema with `pattern` in `value`, named or inline, to `allowed_values`."""
    if isinstance(value, dict):
        if value.get("pattern") == pattern:
            value["enum"] = allowed_values
        value = list(value.values())
    if isinstance(value, list):
        for item in value:
            restrict_schemas(item, pattern, allowed_values)


def test_api_conforms_to_its_document(federation):
    relay = Relay(federation).start()
    authorization = f"Bearer {register_and_log_in(relay)}"
    document, account = (
        requests.get(
            relay.url + path, headers={"Authorization": authorization}, verify=False
        ).json()
        for path in ["/v1/openapi.json", "/v1/account"]
    )
    # A pattern cannot express a checksum, so ids are drawn from existing and unknown valid ones.
    for name, existing_id in [
        ("AccountId", account["route"]["route"]["account"]),
        ("DeviceId", account["devices"]["record"]["devices"][0]["id"]),
        ("RelayId", relay.id),
    ]:
        unknown_ids = [
            format_id(existing_id.split("1")[0], bytes([byte] * 32)) for byte in (3, 7, 255)
        ]
        pattern = document["components"]["schemas"][name]["pattern"]
        restrict_schemas(document, pattern, [existing_id, *unknown_ids])
    (federation.directory / "openapi.json").write_text(json.dumps(document))
    # 422 is the answer to well-formed requests such as a cursor past the end of the timeline.
    # 413 refuses a list with more than `maxItems` entries.
    (federation.directory / "schemathesis.toml").write_text(
        'checks.positive_data_acceptance.expected-statuses = ["2xx", 401, 403, 404, 409, 422]\n'
        "checks.negative_data_rejection.expected-statuses = "
        "[400, 401, 403, 404, 405, 406, 409, 413, 415, 422, 428, 429]\n"
        # A few attachments fill the account's quota.
        '[[operations]]\ninclude-name = "PUT /v1/attachments/{id}"\n'
        'checks.positive_data_acceptance.expected-statuses = ["2xx", 401, 403, 422, 429]'
    )
    schemathesis = federation.start_process(
        *[sys.executable, "-m", "schemathesis.cli", "run", "openapi.json", f"--url={relay.url}"],
        *["--checks=all", "--seed=1", "--max-examples=50", "--tls-verify=false"],
        # A timeline read may wait for 30 s.
        *["--request-timeout=90", "--max-response-time=90", "--suppress-health-check=too_slow"],
        f"--header=Authorization: {authorization}",
    )
    assert schemathesis.wait() == 0
