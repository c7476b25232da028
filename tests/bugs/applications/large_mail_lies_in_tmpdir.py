"""While the command of `recv --exec` has a message of over 8 MiB, no file in TMPDIR has its bytes, not even one with no
name. When `recv` is then killed, the command must not take what it has read so far for all.

--control: the message is small.
"""

import contextlib
import glob
import os
from pathlib import Path

from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, need, run, until

WORDS = b"the convoy leaves at dawn. "
COMMAND = "{ dd bs=1 count=1; touch began; until [ -e go ]; do sleep 0.1; done; cat; } | wc -c >>sizes"


def open_files_in(folder):
    for link in map(Path, glob.glob("/proc/[0-9]*/fd/*")):
        with contextlib.suppress(OSError):
            if link.readlink().parent == folder:
                yield link.read_bytes()


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), spool, body = net.offices, net.home / "tmp", WORDS * (1000 if CONTROL else 340_000)
    spool.mkdir()
    field.send(hq, body)
    recv = spawn(hq.command("recv", "--wait", "--exec", COMMAND), env=os.environ | {"TMPDIR": str(spool)})
    until(Path("began").exists, 180, "the command does not run")
    if any(WORDS in content for content in open_files_in(spool)):
        return "the message lies in TMPDIR in the clear"
    recv.kill()
    recv.wait()
    Path("go").touch()
    need(hq.cli("recv", "--exec", COMMAND).returncode == 0, "the next recv has failed")
    if (sizes := set(Path("sizes").read_text().split())) != {str(len(body))}:
        return f"of {len(body)} bytes, commands took {sizes}"


run(test)
