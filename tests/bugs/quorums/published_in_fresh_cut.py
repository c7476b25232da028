"""HQ's region, with a third of each operator's relays, is cut off. Some seconds later (--after=N, default 3) a
revocation through HQ reads "Published". The larger side never hears of it and keeps its quorum, so 70 s later the
seized office reads new mail. Control: the revocation comes 40 s after the cut, and reads "Not published yet". With
--full: the default policy, and 12 operators of 9 relays.
"""

import itertools
import sys
import time

from rig.deployment import Deployment
from rig.island import island, sh
from rig.verdict import CONTROL, run, say, within


def test():
    net, there, full = Deployment(), island(), "--full" in sys.argv
    after = next((float(arg[8:]) for arg in sys.argv if arg.startswith("--after=")), 3)
    operators = ["north", "south", "east", *(f"op{number}" for number in range(9 if full else 1))]
    hosts = itertools.cycle(("10.9.0.2", "10.9.0.1", "10.9.0.1"))
    net.found(operators, 9, None if full else (2, 1), host=lambda _: next(hosts))
    net.prefix = dict.fromkeys(("HQ", *net.all_relays()[::3]), there)
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Goma", "Bunia")
    time.sleep(15)
    sh("ip", "link", "set", "v0", "down")
    say("cut")
    time.sleep(40 if CONTROL else after)
    revoke = net.cli("delegate", "revoke", "--dir", "delegate", "#1", "--office", "HQ", must=False, show=True)
    if "Published through" not in revoke.out:
        return None
    time.sleep(70)
    say({it: [net.status(it)[k] for k in ("rules_confirmed", "roster_published")] for it in ("HQ", "Bunia")})
    net.cli("doctor", "--dir", "HQ", must=False, show=True)
    net.send("Bunia", "Goma", b"secret")
    if within(lambda: net.recv("Goma") == b"secret", 20, 0.5):
        return f'70 s after "Published", the seized office read new mail (revoked {after} s into the cut)'


run(test)
