"""Mail has left for a paused office, which is then revoked. Nobody can know whether it arrived, so `cancel` must not
exit 0. --control: it is not asked.
"""

import signal

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, until


def test():
    net = Network(2, 48)
    a, b = net.offices
    b.greet(a)
    b.signal(signal.SIGSTOP)
    bulletin = a.json("POST", "/v1/bulletins", b"words")["id"]
    id = a.json("GET", f"/v1/bulletins/{bulletin}")["recipients"][0]["id"]
    until(lambda: a.message(id).get("exposure"), 60, "it did not leave")
    a.json("DELETE", f"/v1/messages/{id}")
    must("delegate", "revoke", "--dir", net.keys / "delegate", b.name, "--office", a.dir)
    until(lambda: a.message(id).get("maybe_delivered"), 60, "it is not in doubt")
    codes = [a.cli("cancel", it).returncode for it in ([] if CONTROL else [id, bulletin])]
    if any(code != 1 for code in codes):
        return f"cancel exits {codes}"


run(test)
