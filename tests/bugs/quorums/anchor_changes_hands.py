"""`doctor` names a network with no anchor, and gives the margin, as `fleet` and the metrics do. The duty is then handed
on three times: by an anchor that runs, by one that is stopped, and by one that is revoked. Only the second needs a
person's word. The last anchor carries mail with no quorum.
"""

import signal
import time

from rig.deployment import Deployment, api
from rig.verdict import run, within


def test():
    net, operators = Deployment(), [f"op{number}" for number in range(8)]
    net.found(operators, 3)
    offices = "HQ", "Goma", "Bunia", "Juba", "Wau"
    for folder in offices:
        net.enrol(folder)
    net.cli("delegate", "observer", "--dir", "delegate", "Wau")
    net.run(*offices)

    def warnings():
        return {it["warning"] for it in net.json("doctor", "--dir", "Wau")["findings"]}

    def has_margin(count):
        reported = {it["operators_to_spare"] for it in net.json("fleet", "--dir", "Wau")["offices"]}
        metric = f"\nsplitmesh_operators_to_spare {count}\n".encode()
        return reported == {count} and metric in api("Wau", "GET", "/metrics")[1]

    def names(anchor, *more):
        out = net.name_anchor(anchor, "--office", "Wau", *more).out
        net.on_duty(anchor)
        return "Published through" in out and "yet to lay the duty down" not in out

    if "no_anchor" not in warnings() or not within(lambda: has_margin(3), 90, 0.5):
        return f"with no anchor: {warnings()}, {net.status('Wau')['margin']}"
    if not names("HQ") or not within(lambda: has_margin(5), 120, 0.5) or warnings() & {"no_anchor", "anchor_away"}:
        return f"with an anchor: {warnings()}, {net.status('Wau')['margin']}"
    if not names("Goma"):
        return "an anchor that runs did not hand its duty on"
    net.stop("Goma", signal.SIGKILL)
    if names("Bunia") or not names("Bunia", "--former-is-stopped"):
        return "a stopped anchor must count until a person says that it is stopped, and no longer"
    net.stop("Bunia", signal.SIGKILL)
    revoke = net.cli("delegate", "revoke", "--dir", "delegate", "Bunia", "--office", "Wau", must=False, show=True)
    if revoke.returncode != 0 or "the anchor's" not in revoke.out or "no_anchor" not in warnings() or not names("Juba"):
        return "a seized anchor was not revoked and replaced"

    for relay in net.all_relays()[12:]:
        net.stop(relay, signal.SIGKILL)
    time.sleep(40)
    net.send("HQ", "Wau", b"report")
    if not within(lambda: net.recv("Wau"), 60, 0.5):
        return f"the new anchor carries no mail: {net.status('HQ')['why_not']}"


run(test)
