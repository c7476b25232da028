"""Outages that leave a safe plan, at the default policy."""

import signal
import time

from .deployment import Deployment
from .verdict import CONTROL, say, within


def mail_moves_after_losses(each, lost):
    """Nine of 12 operators lose so many of their relays, or in a control eight."""
    net, operators = Deployment(), [f"op{number}" for number in range(12)]
    net.found(operators, each, None)
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Goma")
    time.sleep(5)
    for operator in operators[: 8 if CONTROL else 9]:
        for relay in net.relays[operator][:lost]:
            net.stop(relay, signal.SIGKILL)
    time.sleep(40)
    net.send("HQ", "Goma", b"report")
    if not within(lambda: net.recv("Goma"), 60, 0.5):
        say(net.cli("doctor", "--dir", "HQ", must=False).out)
        codes = {net.cli("doctor", "--dir", net.relays[it][4], must=False).returncode for it in operators}
        say(net.cli("doctor", "--dir", net.relays["op0"][4], must=False).out)
        up = f"{12 * each - 9 * lost} of {12 * each}"
        return f"no mail moves with {up} relays up, and `doctor` at a relay of each operator exits {codes}"
