"""One operator of four is cut off with two offices. `revoke --office HQ` rightly says "Not published yet". The same
command through the other office says "Published", though only that operator has it, and the seized office goes on
reading new mail. Control: the command is repeated through HQ.
"""

import time

from rig.deployment import Deployment
from rig.island import island, sh
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    net, there = Deployment(), island()
    net.found(("north", "south", "east", "west"), host=lambda name: "10.9.0.2" if name == "north" else "10.9.0.1")
    net.prefix = dict.fromkeys(("HQ", "Bunia", *net.relays["north"]), there)
    offices = "HQ", "Bunia", "Goma", "Juba"
    for folder in offices:
        net.enrol(folder)
    net.run(*offices)
    time.sleep(10)
    sh("ip", "link", "set", "v0", "down")
    time.sleep(30)
    first = net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ", must=False, show=True)
    need("Not published" in first.out and first.returncode == 5, "the first was published")
    until(lambda: net.office_in("Bunia", "Goma")["revoked"], 30, "Bunia did not hear", 0.3)
    through = "HQ" if CONTROL else "Bunia"
    second = net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", through, must=False, show=True)
    holders = [relay for relay in net.all_relays() if net.office_in(relay, "Goma")["revoked"]]
    say("relays that have it:", holders)
    time.sleep(10)
    net.send("Juba", "Goma", b"secret")
    read = within(lambda: net.recv("Goma"), 20, 0.5)
    if ("Published through" in second.out or second.returncode == 0) and read:
        return f'"Published" with {len(holders)} of 24 relays, and 10 s later the seized office read new mail'


run(test)
