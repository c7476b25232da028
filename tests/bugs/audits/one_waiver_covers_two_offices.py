"""Two offices start with no witnesses. The auditor may know why for only one, so a waiver with no name must not pass
both. The options that the check prints must, and its report must say whom they have passed.

--control: only one crashes.
"""

import re
import shlex

from rig.network import Network
from rig.program import cli, must
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2, relays=48)
    a, b = net.offices
    b.greet(a)
    a.cli("roster export", "roster")
    crashed = net.offices[: 1 if CONTROL else 2]
    for office in crashed:
        office.kill()
        office.start()
        office.ready()
    for office in net.offices:
        must("audit", "export", "--dir", office.dir, "--out", f"{office.name}.ledgers")

    def check(*waivers):
        return cli(
            "audit", "check", f"{a.name}.ledgers", f"{b.name}.ledgers", "--roster", "roster", *waivers, show=True
        )

    if (check("--allow-unwitnessed").returncode == 0) != CONTROL:
        return "a waiver with no name does not hold for just one office"
    named = check(*shlex.split(" ".join(re.findall("--allow-unwitnessed=.*", check().err))))
    if named.returncode or named.out.count("only on your word") != len(crashed):
        return "the printed waivers do not pass those offices, or the report hides them"


run(test)
