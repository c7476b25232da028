"""One of three members loses its way to the relays, and still reaches the other two. It goes on serving, with /healthz
200, and never hears of roster changes that its own office has published: a thief's mail is not marked, mail for a
new office is refused, a bulletin leaves that office out unnamed, and mail for a name that has passed to another
office goes to the old one. Control: no cut.
"""

import subprocess
import time

from rig.deployment import Deployment, api, inbox, post
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Goma", "Bunia")
    net.prefix["HQ2"] = ["setpriv", "--regid", "4242", "--clear-groups"]
    net.grow("HQ")
    post("Goma", "HQ", b"pay this account")
    until(lambda: inbox("HQ2"), 20, "not delivered", step=0.2)
    if not CONTROL:
        drop = "meta skgid 4242 tcp dport 7401-7418 drop"
        rule = "table inet t {\n chain o {\n type filter hook output priority 0\n" + drop + "\n}\n}\n"
        subprocess.run(["nft", "-f", "-"], input=rule.encode(), check=True)
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ", show=True)
    net.cli("delegate", "rename", "--dir", "delegate", "Bunia", "Bunia Depot", "--office", "HQ", show=True)
    net.cli(
        "delegate",
        "enrol",
        "--dir",
        "delegate",
        "Bunia",
        "--key",
        net.init_office("clinic"),
        "--office",
        "HQ",
        show=True,
    )
    net.enrol("Kindu", "--office", "HQ")
    time.sleep(40)
    bugs = []
    if any(not m["sender_revoked"] for m in inbox("HQ2")):
        bugs.append("the revoked office's mail is not marked")
    if post("HQ2", "Kindu", b"x")[0] == 404:
        bugs.append("Kindu is unknown")
    post("HQ2", "Bunia", b"for the clinic")
    if within(lambda: net.recv("Bunia"), 8, step=0.2) == b"for the clinic":
        bugs.append("Bunia Depot read the mail for Bunia")
    code, answer = api("HQ2", "POST", "/v1/bulletins", b"x")
    if code == 202:
        to = sorted(r["to"] for r in api("HQ", "GET", f"/v1/bulletins/{answer['id']}")[1]["recipients"])
        if to != ["Bunia", "Bunia Depot", "Kindu"]:
            bugs.append(f"a bulletin went to {to}, with left_out {answer['left_out']}")
    return bugs and f"40 s on, at member 2 (/healthz {api('HQ2', 'GET', '/healthz')[0]}): " + "; ".join(bugs)


run(test)
