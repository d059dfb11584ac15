"""The dashboard in Chromium, and the metrics and alert rules in Prometheus's tools."""

import json
import os
import re
import shutil
import signal

import pytest
import requests
from conftest import BINARY, REPOSITORY, TIMEOUT_SECONDS, Relay, fetch_metrics, wait_until
from playwright.sync_api import expect, sync_playwright


@pytest.fixture
def page():
    expect.set_options(timeout=1000 * TIMEOUT_SECONDS)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert errors == []


def is_readable(box, page_width):
    return box is not None and box["height"] >= 12 and box["x"] + box["width"] <= page_width


def test_dashboard_shows_traffic_a_stalled_queue_and_a_stopped_relay(federation, page):
    relay, peer = Relay(federation).start(), Relay(federation).start()
    sender = relay.create_account("sender")
    send = ["--profile=sender", "send", peer.create_account("recipient"), "--lines"]
    page.goto(relay.run_admin("dashboard")[0]["url"])
    expect(page.locator("#state")).to_have_text("serving")

    federation.run_vireo(*send, "--wait", stdin="text\n" * 20)
    federation.run_vireo("--profile=recipient", "send", sender, "reply", "--wait")
    expect(page.locator("#latency path.series-1")).to_have_attribute(
        "d", re.compile(r"^M[\d.]+,[\d.]+")
    )
    peer.process.kill()
    federation.run_vireo(*send, stdin="text\n" * 7)
    cells = page.locator("#peers tr", has_text=peer.url).locator("td")
    expect(cells.nth(2)).to_have_text("unreachable")
    expect(cells.nth(3)).to_have_text("7")
    expect(page.locator("#state")).to_have_text("degraded")
    expect(page.get_by_role("alert")).to_contain_text("stalled queues: 1")
    expect(page).to_have_title(f"degraded · localhost:{relay.port}")

    cells.first.locator("code").click()
    identity = page.locator("#identity").text_content()
    expect(page.locator("#identity")).not_to_have_text(identity)
    assert page.evaluate("getSelection().toString()").strip() == peer.id

    page.set_viewport_size({"width": 390, "height": 800})
    assert page.evaluate("document.documentElement.scrollWidth") == 390
    for element in [cells.nth(2), cells.nth(3), page.locator("#latency text.series-2").first]:
        wait_until(lambda element=element: is_readable(element.bounding_box(), 390))
    federation.run_vireo(
        "--profile=recipient",
        "account",
        "move",
        "--to",
        relay.url,
        "--timeout=3s",
        "--invite",
        relay.run_admin("invite", "create")[0]["code"],
        check=False,
    )
    expect(page.locator("#moves")).to_contain_text(
        "no link between this relay and the previous home"
    )

    relay.process.kill()
    expect(page.get_by_role("alert")).to_contain_text("Cannot read from the relay")


def test_dashboard_reports_a_stalled_drain_and_a_directory_outage(federation, page):
    relay, _peer = Relay(federation).start(), Relay(federation).start()
    relay.create_account("user")
    federation.run_vireo("--profile=user", "account", "standby", "--no-other-relays")
    page.goto(relay.run_admin("dashboard")[0]["url"])
    expect(page.locator("#totals div", has_text="mirrored here").locator("dd")).to_have_text("1")
    expect(page.locator("#state")).to_have_text("serving")
    relay.run_admin("drain", check=False)
    expect(page.get_by_role("alert")).to_contain_text("drain has stalled")
    federation.directory_process.kill()
    expect(page.get_by_role("alert")).to_contain_text("does not renew the lease")
    expect(page.locator("#state")).to_have_text("degraded")
    page.reload()
    expect(page.locator("#state")).not_to_have_text("loading")
    assert page.locator("#state").text_content() == "degraded"
    relay.process.kill()
    expect(page.locator("#state")).to_have_text("disconnected")
    expect(page.locator("#totals")).to_be_hidden()


def test_dashboard_names_the_mirror_and_shows_a_switch(federation, page):
    relay = Relay(federation).start()
    peers = {peer.id: peer for peer in [Relay(federation).start(), Relay(federation).start()]}
    page.goto(relay.run_admin("dashboard")[0]["url"])
    expect(page.locator("#state")).to_have_text("serving")
    [mirror] = relay.run_admin("status")[0]["mirror"]["mirrors"]
    row = page.locator("#checks tr", has_text="protected by")
    expect(row).to_contain_text(mirror["address"])
    switches = page.locator("#totals div", has_text="Mirror switches").locator("dd")
    switch_count = switches.text_content()
    peers.pop(mirror["key"]).process.kill()
    [replacement] = peers.values()
    expect(row).to_contain_text(f":{replacement.port + 1}")
    expect(switches).not_to_have_text(switch_count)


def test_dashboard_and_metrics_report_a_full_mirror(federation, page):
    relay, peer = Relay(federation), Relay(federation)
    peer.append_to_config("[mirror_host]\nmax_disk_mib = 16")
    peer.start(), relay.start()
    relay.create_account("sender")
    recipient = relay.create_account("recipient")
    page.goto(relay.run_admin("dashboard")[0]["url"])
    expect(page.locator("#state")).to_have_text("serving")
    # The relay cannot change to the directory's mirror.
    federation.directory_process.send_signal(signal.SIGSTOP)
    # A checkpoint frees some room, so the mirror stays full only while messages wait.
    path = federation.directory / "messages.txt"
    path.write_text(f"{'x' * 200_000}\n" * 80)
    with path.open() as lines:
        send = ["--profile=sender", "send", recipient, "--lines", "--timeout=5m"]
        federation.start_process(BINARY, *send, stdin=lines)
    expect(page.get_by_role("alert")).to_contain_text("the mirror is at its quota")
    expect(page.locator("#state")).to_have_text("unavailable")
    wait_until(lambda: "\nvireo_mirror_quota_used_ratio 1.0\n" in fetch_metrics(relay.config_path))


def test_dashboard_warns_that_a_drained_relay_is_needed_and_stays_closed(federation, page):
    relay, peer = Relay(federation).start(), Relay(federation).start()
    wait_until(lambda: relay.id in json.dumps(peer.run_admin("status")[0]["mirror"]["mirrors"]))
    peer.process.kill()
    page.goto(relay.run_admin("dashboard")[0]["url"])
    relay.run_admin("drain")
    expect(page.get_by_role("alert")).to_contain_text(f"a mirror or the exporter of {peer.id}")
    relay.run_admin("drain", "--cancel")
    expect(page.get_by_role("alert")).not_to_contain_text("Keep the relay running")
    expect(page.get_by_role("alert")).to_contain_text("closed the relay to new accounts")


@pytest.fixture
def replicas(federation):
    """The nodes of a replicated relay, with the leader last, and each one's `dashboard_url`."""
    arguments = ["dev", "--relays=1", "--replicas=3", "--data-dir=dev"]
    process = federation.start_process(BINARY, *arguments)
    path = federation.directory / "dev/cluster.json"
    wait_until(path.exists)
    nodes = json.loads(path.read_text())["relays"][0]["nodes"]
    for node in nodes:
        admin = ["admin", "--config", node["config"]]
        node["dashboard_url"] = federation.run_vireo(*admin, "dashboard")[0]["url"]
        node["is_leader"] = federation.run_vireo(*admin, "status")[0]["is_leader"]
    yield sorted(nodes, key=lambda node: node["is_leader"])
    process.terminate()
    process.wait(TIMEOUT_SECONDS)


def test_dashboard_shows_a_follower_as_unavailable_only_without_a_quorum(replicas, page):
    page.goto(replicas[0]["dashboard_url"])
    expect(page.locator("#state")).to_have_text("following")
    for node in replicas[1:]:
        os.kill(node["pid"], signal.SIGKILL)
    expect(page.locator("#state")).to_have_text("unavailable")
    expect(page.get_by_role("alert")).to_contain_text("no quorum")


def test_dashboard_of_the_leader_reports_a_dead_follower(replicas, page):
    page.goto(replicas[-1]["dashboard_url"])
    page.locator("#state.serving").wait_for()
    os.kill(replicas[0]["pid"], signal.SIGKILL)
    expect(page.get_by_role("alert")).to_contain_text("follower", timeout=15_000)


def test_dashboard_needs_the_token_and_shows_remote_text_as_text(federation, page):
    url = Relay(federation).start().run_admin("dashboard")[0]["url"]
    page.goto(url.split("#")[0])
    expect(page.get_by_role("alert")).to_contain_text("vireo admin dashboard")

    text = "<b>text</b>"
    row = dict.fromkeys(["peer", "oldest_age_ms", "next_retry_ms"]) | {
        "url": text,
        "last_error": text,
        "state": "idle",
        "message_count": 0,
    }
    page.route("**/peers?*", lambda route: route.fulfill(json={"peers": [row]}))
    page.goto(url)
    expect(page.get_by_text(text, exact=True)).to_have_count(2)


def test_documented_and_alerted_metrics_are_the_exported_ones(federation):
    relay = Relay(federation).start()
    requests.get(f"{relay.url}/v1/account", verify=False)
    exported = set()
    for path in [relay.config_path, federation.directory / "federation/node-1/directory.toml"]:
        text = fetch_metrics(path)
        for name, metric_type in re.findall(r"^# TYPE (\w+) (\w+)", text, re.MULTILINE):
            exported.add(f"{name}_total" if metric_type == "counter" else name)

    def read_names(path):
        return {
            name.removesuffix("_bucket")
            for name in re.findall(r"vireo_\w+", (REPOSITORY / path).read_text())
        }

    assert read_names("docs/metrics.md") == exported
    assert read_names("deploy/alerts.yml") <= exported


def test_alert_rules_fire(federation):
    federation.run_process(
        "promtool", "test", "rules", REPOSITORY / "testing/interoperability/alerts_test.yml"
    )
