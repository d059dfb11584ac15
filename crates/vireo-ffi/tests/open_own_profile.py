"""Open the client's database as on 32-bit Linux: `open_own_profile.py PROFILE RELAY_URL METHOD`."""

import asyncio
import importlib
import os
import shutil
import sqlite3
import sys
import time
from pathlib import Path
from unittest.mock import patch

with patch("sys.maxsize", 2**31 - 1):
    vireo = importlib.import_module("vireo")

PROFILE, RELAY_URL, METHOD = sys.argv[1:]
DATABASE_PATH = Path(PROFILE, "profile.sqlite")


def wait_for_connection() -> sqlite3.Connection:
    """The tasks of a dropped client close its files."""
    while True:
        try:
            return sqlite3.connect(DATABASE_PATH)
        except PermissionError:
            time.sleep(0.01)


client = asyncio.run(vireo.Client.open_or_create(directory=PROFILE, relay_url=RELAY_URL))
other_database = sqlite3.connect(Path(PROFILE, "application.sqlite"))
try:
    match METHOD:
        case "connect":
            sqlite3.connect(DATABASE_PATH)
        case "uri":
            sqlite3.connect(f"{DATABASE_PATH.as_uri()}?mode=ro", uri=True)
        case "symlink":
            os.symlink(DATABASE_PATH, f"{PROFILE}.link")
            sqlite3.connect(f"{PROFILE}.link")
        case "copy":
            shutil.copy(DATABASE_PATH, f"{PROFILE}.copy")
        case "attach":
            other_database.execute("ATTACH ? AS profile", [str(DATABASE_PATH)])
        case "connect_first":
            del client
            connection = wait_for_connection()
            asyncio.run(vireo.Client.open(PROFILE))
        case "drop_client":
            del client
            wait_for_connection().close()
            asyncio.run(vireo.Client.open(PROFILE))
        case "fork":
            if process_id := os.fork():
                sys.exit(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]))
            sqlite3.connect(DATABASE_PATH)
    print("opened")
except (PermissionError, vireo.Error.Failed):
    print("refused")
