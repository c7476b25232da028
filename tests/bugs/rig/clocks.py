"""Wall clocks that are wrong, or that a script moves."""

import glob
import os
import subprocess
import tempfile
from pathlib import Path

from .network import Network

# libfaketime names its shared memory by process id, and every script's processes have the same ids.
subprocess.run(["mount", "-t", "tmpfs", "clocks", "/dev/shm"], check=True)


def faketime(**settings):
    """The environment for a process whose wall clock follows these settings of libfaketime."""
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    return {"LD_PRELOAD": library, "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"} | settings


class Calendar(Network):
    """Days can pass for the processes that `up` started. A node that is started again has the machine's clock."""

    def __init__(self, offices, **options):
        self.clock = Path(tempfile.mkdtemp(), "clock")
        self.set_day(0)
        fake = faketime(FAKETIME_TIMESTAMP_FILE=str(self.clock), FAKETIME_CACHE_DURATION="1")
        os.environ.update(fake)
        super().__init__(offices, **options)
        for name in fake:
            del os.environ[name]

    def set_day(self, day):
        """Takes up to two seconds to show."""
        draft = self.clock.with_name("draft")
        draft.write_text(f"+{day}d")
        draft.rename(self.clock)
