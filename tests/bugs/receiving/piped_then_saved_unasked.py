"""A `recv` is killed while it pipes a message. The next, with `--out`, must stop and ask, as docs/cli.md says.

--control: the next one pipes too.
"""

import os
import signal
import subprocess
from pathlib import Path

from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2, relays=48)
    a, b = net.offices
    b.greet(a)
    body = os.urandom(1 << 20)
    a.await_state(a.send(b, body), "delivered")
    reader = spawn(b.command("recv"), stdout=subprocess.PIPE)
    got = reader.stdout.read(1)
    # The office hears no collect.
    b.signal(signal.SIGSTOP)
    threads = Path(f"/proc/{b.pid}/task")
    until(lambda: all("State:\tT" in it.read_text() for it in threads.glob("*/status")), 60, "it did not pause")
    need(got + reader.stdout.read(len(body) - 1) == body, "the pipe did not get it whole")
    reader.kill()
    b.kill()
    b.start()
    done = b.cli("recv", *([] if CONTROL else ["--out", "saved"]), show=True)
    if done.returncode == 0 and done.out:
        return "a message that a pipe had got whole was handed over again, unasked"
    if not b.cli("recv", "--out", "saved", "--again").out or list(b.dir.glob("piping-*")):
        return "`--again` does not save it, or leaves its note"


run(test)
