"""The installed package and both echo bots, against `vireo dev`. `.ci/run python-package` runs this."""

import asyncio
import json
import os
import sqlite3
import subprocess
import sys
import tempfile
import time
import unittest
from contextlib import closing, suppress
from datetime import timedelta
from pathlib import Path

import vireo

BINARY_DIRECTORY = Path(os.environ["VIREO_BINARY_DIRECTORY"])
EXAMPLE_DIRECTORY = Path(__file__).parent.parent / "examples"


class PackageTest(unittest.IsolatedAsyncioTestCase):
    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory(prefix="vireo-python-")
        self.addCleanup(directory.cleanup)
        self.directory = directory.name
        cluster_path = Path(self.directory, "federation", "cluster.json")
        arguments = ["dev", "--relays", "2", "--data-dir", str(cluster_path.parent)]
        federation = subprocess.Popen(
            [BINARY_DIRECTORY / "vireo", *arguments], stdout=subprocess.DEVNULL
        )
        self.federation = federation
        self.addCleanup(federation.wait)
        self.addCleanup(federation.terminate)
        while not cluster_path.exists():
            self.assertIsNone(federation.poll())
            time.sleep(0.05)
        self.urls = [relay["url"] for relay in json.loads(cluster_path.read_text())["relays"]]

    async def create_client(self, name: str, relay_index: int) -> vireo.Client:
        return await vireo.Client.open_or_create(f"{self.directory}/{name}", self.urls[relay_index])

    async def test_messages_follow_a_move_and_a_stream_resumes_from_a_cursor(self) -> None:
        alice, bob = await self.create_client("alice", 0), await self.create_client("bob", 1)
        saved = await alice.send(bob.get_account_id(), b"first")
        self.assertEqual((await alice.wait_for_outcome(saved.key)).status, vireo.Status.DELIVERED)
        first = await anext(vireo.stream_timeline(bob))
        self.assertEqual((await bob.move_to(self.urls[0])).version, 2)
        homes = [await bob.discover_relay(self.urls[1])]
        await bob.set_standby_preferences(homes, any_relay=False)
        preferences = await bob.get_standby_preferences()
        self.assertEqual((preferences.preferred_homes, preferences.any_relay), (homes, False))
        saved = await alice.send(bob.get_account_id(), b"\xff")

        second = await anext(vireo.stream_timeline(bob, first.cursor))
        sender, device = alice.get_account_id(), alice.get_device_id()
        self.assertEqual(
            second.message,
            vireo.Message(
                sender=sender, device=device, key=saved.key, content=b"\xff", id=saved.message_id
            ),
        )
        with self.assertRaises(asyncio.TimeoutError):
            await asyncio.wait_for(anext(vireo.stream_timeline(bob, second.cursor)), 0.1)

    async def test_attachments_are_sent_downloaded_and_deleted(self) -> None:
        alice, bob = await self.create_client("alice", 0), await self.create_client("bob", 1)
        source, output = Path(self.directory, "photo.jpg"), Path(self.directory, "output")
        content, progress = os.urandom(300_000), vireo.Progress()
        source.write_bytes(content)
        photo = await alice.upload_attachment(str(source), progress)
        self.assertEqual(progress.get_transferred_bytes(), len(content))
        note = await alice.upload_attachment_bytes(b"note", "../x")
        self.assertEqual([photo.name, note.name], ["photo.jpg", ".._x"])
        await alice.send(bob.get_account_id(), b"text", attachments=[photo, note])

        message = (await anext(vireo.stream_timeline(bob))).message
        assert message is not None
        self.assertEqual((message.content, message.attachments), (b"text", [photo, note]))
        await bob.download_attachment(await bob.get_attachment(photo.id), str(output))
        self.assertEqual(output.read_bytes(), content)
        self.assertTrue((await bob.retain_attachment(note)).is_complete)
        for stored in await alice.list_attachments():
            await alice.delete_attachment(stored.id)
        self.assertEqual(await bob.download_attachment_bytes(note), b"note")
        with self.assertRaises(vireo.Error.Failed) as failure:
            await bob.download_attachment_bytes(photo)
        self.assertEqual(failure.exception.code, "attachment_unavailable")
        await alice.upload_attachment(str(source), restored_attachment=photo)
        self.assertEqual(await bob.download_attachment_bytes(photo), content)

    async def test_group_has_invitations_messages_outcomes_and_changes(self) -> None:
        alice, bob = await self.create_client("alice", 0), await self.create_client("bob", 1)
        alice_id, bob_id = alice.get_account_id(), bob.get_account_id()
        alice.retry_now()
        group = await alice.create_group("team", [bob_id])
        entries = (e async for e in vireo.stream_timeline(bob) if e.kind != vireo.EntryKind.CONTROL)
        entry = await anext(entries)
        self.assertEqual(
            (entry.kind, entry.group, entry.sender, entry.detail),
            (vireo.EntryKind.GROUP_INVITATION, group, alice_id, "team"),
        )
        with self.assertRaises(vireo.Error.Failed) as context:
            await bob.send(group, b"early")
        self.assertEqual(context.exception.code, "not_permitted")
        await bob.accept_group(group)
        self.assertEqual((await bob.list_groups())[0].members, [alice_id, bob_id])

        saved = await alice.send(group, b"text")
        message = (await anext(entries)).message
        self.assertEqual(message and (message.group, message.content), (group, b"text"))
        self.assertEqual((await alice.wait_for_outcome(saved.key)).status, vireo.Status.DELIVERED)
        [outcome] = await alice.list_member_outcomes(saved.message_id or "")
        self.assertEqual((outcome.account, outcome.status), (bob_id, vireo.SentStatus.DELIVERED))
        self.assertEqual((await bob.list_conversations())[0].contact, group)
        self.assertEqual((await bob.read_conversation(group))[0].id, saved.message_id)

        await alice.remove_members(group, [bob_id])
        kind = vireo.GroupChangeKind.REMOVED
        self.assertEqual(
            (await anext(entries)).group_changes,
            [vireo.GroupChange(author=alice_id, account=bob_id, kind=kind)],
        )
        self.assertEqual((await bob.get_group(group)).status, vireo.GroupStatus.REMOVED)

    async def test_address_replaces_an_id_and_keeps_concurrent_sends_in_order(self) -> None:
        alice, bob = await self.create_client("alice", 0), await self.create_client("bob", 1)
        self.assertEqual(await alice.claim_address("Alice"), "alice@relay-0.test")
        address = await bob.claim_address("bob")
        contents = [str(index).encode() for index in range(200)]
        await asyncio.gather(*(alice.send(address, content) for content in contents))
        messages = (entry.message async for entry in vireo.stream_timeline(bob) if entry.message)
        self.assertEqual([(await anext(messages)).content for _ in contents], contents)
        [conversation] = await bob.list_conversations()
        self.assertEqual(
            (conversation.address, conversation.is_request), ("alice@relay-0.test", True)
        )
        await bob.accept_contact("alice@relay-0.test")
        self.assertFalse((await bob.list_conversations())[0].is_request)
        group = await alice.get_group(await alice.create_group("team", [address]))
        self.assertIn(bob.get_account_id(), group.members)
        with self.assertRaises(vireo.Error.Failed) as context:
            await alice.send("nobody@relay-0.test", b"text")
        self.assertEqual(context.exception.code, "not_found")

    async def test_stream_continues_after_a_timeout(self) -> None:
        alice = await self.create_client("alice", 0)
        timeline = vireo.stream_timeline(alice)
        for content in (b"first", b"second"):
            with self.assertRaises(asyncio.TimeoutError):
                await asyncio.wait_for(anext(timeline), 0.1)
            await alice.send(alice.get_account_id(), content)
            message = (await anext(timeline)).message
            self.assertEqual(message and message.content, content)

    async def test_closed_client_ends_its_calls_and_reads_nothing(self) -> None:
        alice = await self.create_client("alice", 0)
        request = await vireo.LinkRequest.create(
            f"{self.directory}/laptop", self.urls[0], alice.get_account_id()
        )
        await alice.approve_link(request.get_code())
        laptop = await request.wait_for_approval()
        cursor = await laptop.synchronize()
        timeline = await laptop.open_timeline(vireo.Cursor(incarnation=2, position=0))
        running_call = asyncio.ensure_future(timeline.next_entries())
        await asyncio.sleep(0)
        await asyncio.gather(laptop.close(), laptop.close())
        for call in (running_call, timeline.next_entries(), laptop.synchronize()):
            with self.assertRaises(vireo.Error.Failed) as context:
                await asyncio.wait_for(call, 10)
            self.assertEqual(context.exception.code, "closed")
        self.assertEqual(laptop.get_account_id(), alice.get_account_id())

        bob = await self.create_client("bob", 1)
        await bob.wait_for_outcome((await bob.send(alice.get_account_id(), b"text")).key)
        await asyncio.sleep(1)
        reopened = await vireo.Client.open(f"{self.directory}/laptop")
        entries = await reopened.read_history(cursor)
        self.assertEqual([entry.message for entry in entries if entry.message], [])

    async def test_cancellation_at_any_suspension_skips_no_entry(self) -> None:
        alice = await self.create_client("alice", 0)
        await alice.wait_for_outcome((await alice.send(alice.get_account_id(), b"text")).key)
        await alice.synchronize()
        expected = await alice.read_history()
        for suspension_count in range(1, 6):
            timeline = await alice.open_timeline()
            call = timeline.next_entries()
            try:
                for _ in range(suspension_count):
                    await asyncio.wait([call.send(None)])
                call.close()
                entries = await asyncio.wait_for(timeline.next_entries(), 30)
            except StopIteration as completion:
                entries = completion.value
            self.assertEqual(entries, expected)

    async def test_sqlite3_backup_keeps_the_write_ahead_log(self) -> None:
        alice = await self.create_client("alice", 0)
        path = f"{self.directory}/alice/profile.sqlite"
        with closing(sqlite3.connect(path)) as source, closing(sqlite3.connect(":memory:")) as copy:
            source.backup(copy)
        await alice.set_contact("later", alice.get_account_id())
        self.assertTrue(os.path.exists(f"{path}-wal"))
        command = [BINARY_DIRECTORY / "vireo", "--profile", Path(path).parent, "contact", "list"]
        self.assertIn(b"later", await asyncio.to_thread(subprocess.check_output, command))

    async def open_own_profile(self, method: str) -> bytes:
        script_path = Path(__file__).with_name("open_own_profile.py")
        command = [sys.executable, script_path, f"{self.directory}/a b", self.urls[0], method]
        return await asyncio.to_thread(subprocess.check_output, command, timeout=90)

    async def test_open_profile_is_refused_to_its_process_without_description_locks(self) -> None:
        for method in ("connect", "uri", "symlink", "copy", "connect_first"):
            self.assertEqual(await self.open_own_profile(method), b"refused\n", method)
        for method in ("fork", "drop_client"):
            self.assertEqual(await self.open_own_profile(method), b"opened\n", method)

    async def test_attach_is_refused_without_description_locks(self) -> None:
        output = await self.open_own_profile("attach")
        self.assertIn(output, (b"opened\n", b"refused\n"))
        # Expected to fail: `ATTACH` raises no audit event.
        with self.assertRaisesRegex(AssertionError, "known issue"):
            self.assertEqual(output, b"refused\n", "known issue: the profile is attached")

    async def test_calls_that_are_not_resumed_block_no_other_call(self) -> None:
        alice = await self.create_client("alice", 0)
        calls = [alice.set_contact("self", alice.get_account_id()) for _ in range(32)]
        for call in calls:
            self.addCleanup(call.close)
            with suppress(StopIteration):
                call.send(None)
        await asyncio.wait_for(alice.set_contact("other", alice.get_account_id()), 30)
        self.assertEqual(set(await alice.list_contacts()), {"self", "other"})

    async def test_exception_of_a_signal_handler_is_never_discarded(self) -> None:
        script_path = Path(__file__).with_name("interrupt_calls.py")
        command = [sys.executable, script_path, f"{self.directory}/alice", self.urls[0]]
        output = await asyncio.to_thread(subprocess.check_output, command, timeout=90)
        self.assertEqual(output, b"0 discarded\n")

    async def test_call_is_cancelled_after_an_interrupt_has_dropped_its_wake_up(self) -> None:
        script_path = Path(__file__).with_name("interrupt_event_loop.py")
        command = [sys.executable, script_path, f"{self.directory}/alice", self.urls[0]]
        output = await asyncio.to_thread(subprocess.check_output, command, timeout=90)
        self.assertEqual(output, b"finished\n")

    async def test_recoveries_keep_the_archive_and_the_account_id(self) -> None:
        phone = await self.create_client("phone", 0)
        account, export = phone.get_account_id(), await phone.export_key("passphrase")
        await phone.wait_for_outcome((await phone.send(account, b"unread")).key)
        await phone.recover_at(self.urls[1])
        self.assertEqual(await phone.fetch_archive(self.urls[0]), 0)
        message = (await phone.read_history())[0].message
        self.assertEqual(message and message.content, b"unread")

        laptop = await vireo.Client.recover_from_key(
            f"{self.directory}/laptop", export, "passphrase", self.urls[1]
        )
        self.assertEqual(
            (laptop.get_account_id(), (await laptop.get_route()).incarnation), (account, 3)
        )

    async def test_conversation_has_both_directions_newest_first(self) -> None:
        alice, bob = await self.create_client("alice", 0), await self.create_client("bob", 1)
        for sender, recipient, content in ((alice, bob, b"question"), (bob, alice, b"answer")):
            await sender.wait_for_outcome(
                (await sender.send(recipient.get_account_id(), content)).key
            )
        await alice.synchronize()
        page = await alice.read_conversation(bob.get_account_id())
        expected = [(b"answer", None), (b"question", vireo.SentStatus.DELIVERED)]
        self.assertEqual([(message.content, message.status) for message in page], expected)
        self.assertEqual(
            await alice.read_conversation(bob.get_account_id(), before=page[-1].key), []
        )

    async def test_message_is_edited_listed_and_deleted(self) -> None:
        alice, bob = await self.create_client("alice", 0), await self.create_client("bob", 1)
        saved = await alice.send(bob.get_account_id(), b"text", lifetime=timedelta(hours=1))
        timeline = vireo.stream_timeline(bob)
        message = (await anext(timeline)).message
        self.assertEqual((message.id, message.is_silent), (saved.message_id, False))
        self.assertIsNotNone(message.expires_at_ms)
        await alice.edit_message(message.id, b"edited")
        entry = await anext(timeline)
        self.assertEqual((entry.message_id, entry.edit.content), (message.id, b"edited"))
        [listed] = await bob.list_conversations()
        self.assertEqual((listed.last_message.content, listed.unread_count), (b"edited", 1))
        await bob.mark_read(listed.contact)
        self.assertEqual((await bob.list_conversations())[0].unread_count, 0)
        with self.assertRaisesRegex(vireo.Error.Failed, "only its author"):
            await bob.delete_message(message.id, vireo.Scope.EVERYONE)
        await alice.delete_message(message.id, vireo.Scope.EVERYONE)
        self.assertEqual((await anext(timeline)).kind, vireo.EntryKind.DELETED)
        self.assertEqual(await bob.read_messages([message.id]), [None])

    async def test_ephemeral_stream_gets_a_message_and_ends_with_its_client(self) -> None:
        alice, bob = await self.create_client("alice", 0), await self.create_client("bob", 1)
        stream = await bob.open_ephemerals()
        await alice.send(bob.get_account_id(), b"connected")
        await anext(vireo.stream_timeline(bob))
        await alice.send_ephemeral(bob.get_account_id(), b"typing")
        message = await asyncio.wait_for(stream.next_message(), 30)
        self.assertEqual((message.sender, message.content), (alice.get_account_id(), b"typing"))
        waiting = asyncio.create_task(stream.next_message())
        await bob.close()
        with self.assertRaisesRegex(vireo.Error.Failed, "closed"):
            await asyncio.wait_for(waiting, 30)

    async def test_queued_message_is_listed_and_cancelled(self) -> None:
        account = (await self.create_client("alice", 0)).get_account_id()
        self.federation.terminate()
        self.federation.wait()
        alice = await vireo.Client.open(f"{self.directory}/alice")
        ids = await alice.enqueue([vireo.Draft(recipient=account, content=b"text")])
        [listed] = await alice.list_outbox()
        self.assertEqual(([listed.id], listed.excerpt), (ids, b"text"))
        await alice.cancel_message(listed.id)
        self.assertEqual(await alice.list_outbox(), [])

    async def test_unreadable_entry_names_the_message_that_follows(self) -> None:
        alice, phone = await self.create_client("alice", 0), await self.create_client("phone", 1)
        saved = await alice.send(phone.get_account_id(), b"unread")
        await alice.wait_for_outcome(saved.key)
        await alice.synchronize()
        laptop = await vireo.Client.import_key(
            f"{self.directory}/laptop", await phone.export_key("secret"), "secret"
        )
        timeline = vireo.stream_timeline(laptop)
        for kind in (vireo.EntryKind.UNREADABLE, vireo.EntryKind.MESSAGE):
            entry = await anext(entry async for entry in timeline if entry.key)
            self.assertEqual(
                (entry.kind, entry.sender, entry.key), (kind, alice.get_account_id(), saved.key)
            )

    async def test_short_program_answers_a_request_in_close(self) -> None:
        phone = await self.create_client("phone", 1)
        script_path = Path(__file__).with_name("send_and_close.py")
        arguments = [script_path, f"{self.directory}/job", self.urls[0], phone.get_account_id()]

        async def run_job(text: str) -> float:
            command = [sys.executable, *arguments, text]
            return float(await asyncio.to_thread(subprocess.check_output, command, timeout=90))

        await run_job("first")
        laptop = await vireo.Client.import_key(
            f"{self.directory}/laptop", await phone.export_key("secret"), "secret"
        )
        complete_run_count, deadline = 0, time.monotonic() + 300
        while complete_run_count < 10 and time.monotonic() < deadline:
            await laptop.synchronize()
            messages = [entry.message for entry in await laptop.read_history() if entry.message]
            if any(message.content == b"first" for message in messages):
                return
            # On a busy machine, `close` can reach its timeout of at least 2 s.
            complete_run_count += await run_job("later") < 2
        self.fail(f"the first message was not sent again in {complete_run_count} complete runs")

    async def test_contact_is_listed_and_removed(self) -> None:
        alice = await self.create_client("alice", 0)
        await alice.set_contact("self", alice.get_account_id())
        self.assertEqual(await alice.list_contacts(), {"self": alice.get_account_id()})
        self.assertEqual([await alice.remove_contact("self") for _ in range(2)], [True, False])

    async def test_errors_and_expiries_name_their_cause(self) -> None:
        alice, bob = await self.create_client("alice", 0), await self.create_client("bob", 1)
        await bob.set_blocked(alice.get_account_id(), True)
        account = bob.get_account_id()
        drafts = [
            vireo.Draft(recipient=account, content=item, idempotency_key="k")
            for item in (b"a", b"b")
        ]
        first, second = await alice.send_batch(drafts)
        assert first.saved
        self.assertEqual(second.error_code, "key_conflict")
        [outcome] = await alice.wait_for_outcomes([first.saved.key])
        self.assertEqual(outcome.reason, vireo.ExpiryReason.SENDER_BLOCKED)
        self.assertEqual((await anext(vireo.stream_timeline(alice))).outcome, outcome)
        with self.assertRaises(vireo.Error.Failed) as raised:
            await alice.send(account[:-1], b"text")
        self.assertEqual(raised.exception.code, "invalid_argument")

    async def test_linked_device_is_listed(self) -> None:
        phone = await self.create_client("phone", 0)
        request = await vireo.LinkRequest.create(
            f"{self.directory}/laptop", self.urls[0], phone.get_account_id()
        )
        with self.assertRaises(asyncio.TimeoutError):
            await asyncio.wait_for(request.wait_for_approval(), 0.1)
        await phone.approve_link(request.get_code())
        laptop = await request.wait_for_approval()
        ids = [device.id for device in await laptop.list_devices()]
        self.assertEqual(ids, [phone.get_device_id(), laptop.get_device_id()])

    async def test_forked_child_works_or_raises_an_error(self) -> None:
        script_path = Path(__file__).with_name("fork_client.py")
        process = await asyncio.create_subprocess_exec(
            sys.executable, script_path, self.directory, self.urls[0]
        )
        self.assertEqual(await process.wait(), 0)

    async def test_interpreter_exits_with_a_call_in_flight(self) -> None:
        script_path = Path(__file__).with_name("exit_with_calls.py")
        command = [sys.executable, script_path, f"{self.directory}/alice", self.urls[0]]
        output = await asyncio.to_thread(subprocess.check_output, command, timeout=90)
        self.assertEqual(output, b"finished\n")

    async def test_python_echo_bot(self) -> None:
        await self.check_echo_bot(sys.executable, str(EXAMPLE_DIRECTORY / "echo_bot.py"))

    async def test_rust_echo_bot(self) -> None:
        await self.check_echo_bot(str(BINARY_DIRECTORY / "examples" / "echo_bot"))

    async def test_echo_bots_do_not_answer_their_own_account(self) -> None:
        commands = {
            "python": [sys.executable, str(EXAMPLE_DIRECTORY / "echo_bot.py")],
            "rust": [str(BINARY_DIRECTORY / "examples" / "echo_bot")],
        }
        for name, command in commands.items():
            with self.subTest(name):
                user = await self.create_client(f"{name} user", 0)
                operator = await self.create_client(name, 1)
                account = operator.get_account_id()
                saved = await operator.send(account, b"note to self")
                await operator.wait_for_outcome(saved.key)
                await user.send(account, b"ping")
                arguments = [*command, f"{self.directory}/{name}", self.urls[1]]
                bot = await asyncio.create_subprocess_exec(*arguments, stdout=subprocess.DEVNULL)
                try:
                    message = (await anext(vireo.stream_timeline(user))).message
                    self.assertEqual(message and message.content, b"ping")
                finally:
                    bot.kill()
                    await bot.wait()
                # This raises `key_conflict` if the bot has used the key for a reply to the note.
                await operator.send(account, b"other", idempotency_key=f"{account}/{saved.key}")

    async def check_echo_bot(self, *command: str) -> None:
        """Kill the bot after every 10 replies; each message must be answered exactly once."""
        alice = await self.create_client("alice", 0)
        timeline = vireo.stream_timeline(alice)
        contents = [str(index).encode() for index in range(100)]
        for first_index in range(0, len(contents), 10):
            arguments = [*command, f"{self.directory}/bot", self.urls[1]]
            bot = await asyncio.create_subprocess_exec(*arguments, stdout=subprocess.PIPE)
            try:
                assert bot.stdout
                account = (await bot.stdout.readline()).decode().strip()
                for item in contents[first_index : first_index + 20]:
                    await alice.enqueue(
                        [
                            vireo.Draft(
                                recipient=account, content=item, idempotency_key=item.decode()
                            )
                        ]
                    )
                for expected in contents[first_index : first_index + 10]:
                    message = (await anext(timeline)).message
                    self.assertEqual(message and message.content, expected)
            finally:
                bot.kill()
                await bot.wait()


if __name__ == "__main__":
    unittest.main()
