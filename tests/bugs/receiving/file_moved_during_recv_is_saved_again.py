"""`recv --out` ends between saving and collecting. While the next one fetches that message, the program that reads the
folder moves the saved file away. `recv` must recognise it or ask (docs/cli.md).

--control: the file is moved before the second `recv` starts.
"""

import os
from contextlib import suppress
from signal import SIGCONT, SIGSTOP

from rig.mail import deliver
from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, need, run, until

SIZE = 24 * MIB


def is_fetching(out):
    with suppress(FileNotFoundError):
        return any(0 < it.stat().st_size < SIZE for it in out.glob(".splitmesh-*/.splitmesh-*"))


def pause_halfway(reader, out):
    until(lambda: is_fetching(out) or reader.poll() is not None, 120, "it neither fetched nor ended", 0.001)
    reader.send_signal(SIGSTOP)
    if reader.returncode is None:
        os.waitid(os.P_PID, reader.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    return is_fetching(out)


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), out = net.offices, net.home / "mail"
    id = deliver(field, hq, os.urandom(SIZE))

    def start_reader():
        """Its log is full, so it collects nothing."""
        with open("/dev/full", "w") as log:
            return spawn(hq.command("recv", "--out", out), stdout=log)

    start_reader().wait(120)
    need(hq.inbox() and (out / id).exists(), "it did not end between saving and collecting")
    while not CONTROL and not pause_halfway(reader := start_reader(), out):
        reader.send_signal(SIGCONT)
        reader.wait(120)
    (out / id).rename(net.home / id)
    if CONTROL:
        reader = start_reader()
    reader.send_signal(SIGCONT)
    reader.wait(120)
    if (out / id).exists():
        return "it was handed over twice, with no question"


run(test)
