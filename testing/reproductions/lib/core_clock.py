"""Steps the wall clock of one relay with libfaketime."""

import glob
import os
from unittest import mock

from .core_api import wait_until
from .federation import Node


class SteppedClock:
    def __init__(self, relay: Node) -> None:
        """Starts `relay`, whose monotonic clocks stay unchanged."""
        self.relay, self.offset_file = relay, relay.path / "clock-offset"
        self.offset_file.write_text("+0d")
        environment = {
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME_TIMESTAMP_FILE": str(self.offset_file),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
        }
        with mock.patch.dict(os.environ, environment):
            relay.start_process()

    def set_offset(self, offset_s: int) -> None:
        temporary_file = self.offset_file.with_suffix(".new")
        temporary_file.write_text(f"{offset_s:+}")
        temporary_file.rename(self.offset_file)

    async def step_clock(self, offset_days: int) -> None:
        """Returns once the relay has noticed the step."""
        self.set_offset(offset_days * 86400)

        async def is_noticed() -> bool:
            return self.relay.get_metric("clock_synchronized") == (offset_days == 0)

        assert await wait_until(is_noticed, 10), (
            f"the relay did not notice an offset of {offset_days} days"
        )
