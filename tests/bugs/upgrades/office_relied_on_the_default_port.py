"""An office of 0.7 has no `api` in its settings, and so the port 7480. After the upgrade it must not leave that port to
others in silence. It stops before it changes its store, says what to add, and with that line goes on with its mail.

--control: it has the line that `init office` of 0.7 wrote, and needs no step.
"""

import re
from pathlib import Path

from rig.deployment import inbox
from rig.mixed import Mixed
from rig.node import configure
from rig.program import release
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Mixed(release("0.7"), states_voters=False)
    net.found(each=3)
    net.enrol("HQ")
    net.cli("delegate", "enrol", "--dir", "delegate", "Goma", "--key", net.key("init", "office", "--dir", "Goma"))
    settings = Path("Goma/settings.toml")
    if not CONTROL:
        settings.write_text(re.sub(r"(?m)^api.*", "", settings.read_text()))
    net.run("HQ", "Goma")
    need(net.status("Goma")["api"] == "127.0.0.1:7480" and net.arrives("HQ", "Goma", 60), "0.7 does not work")

    net.upgrade("Goma")
    if not CONTROL:
        if not within(lambda: net.processes["Goma"].poll(), 30):
            return "the office has started, with no word on its port"
        line = re.search(r'`(api = "[0-9.:]+")`', Path("Goma.log").read_text().splitlines()[-1])
        if not line or line[1] not in net.cli("doctor", "--dir", "Goma", must=False, show=True).out:
            return "the office or `doctor` does not say what to add"
        net.upgraded.remove("Goma")
        net.start("Goma")
        until(lambda: net.status("Goma").get("api"), 30, "0.7 no longer starts")
        configure("Goma", line[1])
        net.upgrade("Goma")
    if not within(lambda: len(inbox("Goma")) == 1 and net.status("Goma")["api"] == "127.0.0.1:7480", 60, 0.5):
        return "the office does not go on at its port"


run(test)
