"""docs/api.md: "A bulletin to another site or group needs a key of its own, or gets 409."

A bulletin goes to a group of one office. Its key and bytes are then sent to a site. Control: to another group.
"""

from rig.connectors import keys_of
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, until


def test():
    net = Network(3, 48)
    net.ready()
    hq, goma, juba = net.offices
    keys, delegate = keys_of(hq), ["--dir", net.keys / "delegate", "--office", hq.dir]
    for office, groups in (goma, ["--group=congo", "--group=health"]), (juba, ["--group=health"]):
        must("delegate", "enrol", *delegate, office, "--key", keys[office.name], *groups)
    until(lambda: sum(bool(it["groups"]) for it in hq.get("/v1/offices")["offices"]) == 2, 60, "no groups")
    first = hq.json("POST", "/v1/bulletins?group=congo", b"x", Idempotency_Key="k")
    other = "group=health" if CONTROL else "site=local"
    status, answer = hq.call("POST", f"/v1/bulletins?{other}", b"x", Idempotency_Key="k")
    if status != 409:
        return f"the group's bulletin was {first}, and its key with {other} gets {status} {answer.decode()}"


run(test)
