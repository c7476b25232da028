"""Hosts that boot together with one token get a slot each, also across a kill of the service, and then the slot of a
relay that has died. The network takes them up. A token gets nothing beyond that.
"""

import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.joining import Joining, has_quorum
from rig.verdict import run, within


def test():
    net = Joining()
    token, single, revoked = net.token("pool", "--slots", 9), net.token(), net.token("old")
    net.token("--revoke", "old")
    idle = [socket.create_connection(("127.0.0.1", 7390)) for _ in range(200)]
    idle[-1].sendall(b"GET / HTTP/1.1\r\n\r\n")
    for words, *options in (
        ("does not know this token", revoked),
        ("not a whole token", token[:-1]),
        ("does not prove the key", net.token(operator="south")),
        ("does not reach this host", token, "--address", "127.0.0.1:7401"),
    ):
        if words not in str(said := net.join("refused", *options)) or Path("refused").exists():
            return f"in place of `{words}`: {said}"

    slots = [net.boot("first", single)]
    if "already holds" not in str(said := net.join("refused", single)):
        return f"a token for as many slots as there are jammers got one more: {said}"
    net.stop("service", signal.SIGKILL)
    with ThreadPoolExecutor() as pool:
        boots = [pool.submit(net.boot, folder, token, net.address()) for folder in ("second", "third")]
        net.serve()
        slots += [boot.result() for boot in boots]
    if set(slots) != {8, 9, 10} or net.join("first", single) != slots[0]:
        return f"three boots got {slots}, or a repeat got another"

    net.hurry()
    net.stop("north-r3", signal.SIGKILL)
    if (slot := net.boot("fourth", token)) != 3:
        return f"in place of the dead relay's slot: {slot}"
    for folder in "first", "second", "third", "fourth":
        key = net.key("key", "show", "--dir", folder)
        if not within(lambda key=key: key in net.cli("roster", "show", "HQ", "--all", "--json").out, 120, 0.2):
            return f"headquarters has not heard of the {folder}"
        if not within(lambda folder=folder: has_quorum(folder), 120):
            return f"the {folder} has no quorum"
    if not within(lambda: net.office_in("north", "Camp"), 60):
        return "the service does not refresh the operator's roster"
    net.send("HQ", "Camp", b"after the churn")
    if within(lambda: net.recv("Camp"), 120) != b"after the churn":
        return "no mail arrives after the churn"


run(test)
