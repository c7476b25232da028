"""An audit is exported while a file is under way, and again after its cancel. Nothing is damaged, so it must pass.

--control: the file arrives first.
"""

import json

from rig.files import File, await_part, slow_down
from rig.network import Network
from rig.program import cli
from rig.verdict import CONTROL, need, run


def test():
    net = Network(offices=2, relays=48)
    net.ready()
    a, b = net.offices
    roster = net.home / "roster"
    a.cli("roster export", roster)

    def breaches(name):
        a.cli("audit export", "--out", net.home / name, show=True)
        report = json.loads(cli("audit", "check", net.home / name, "--roster", roster, "--json").out)
        need(report["ledgers"], "the audit has no ledgers")
        return report["breaches"]

    slow_down(a)
    file = File(a, b, 40)
    await_part(a, file.id)
    need(not CONTROL or file.arrives(180), "the file does not arrive")
    during = breaches("during")
    if a.call("DELETE", f"/v1/messages/{file.id}")[0] == 200:
        a.await_state(file.id, "failed")
    if (after := breaches("after")) or during:
        return f"a sound office's audit finds {during}, and after the cancel {after}"


run(test)
