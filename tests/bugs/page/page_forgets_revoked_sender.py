"""Once a seized office has a successor, the staff page shows the old key's mail with no warning."""

import re

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network()
    net.ready()
    seized, office, _ = net.offices
    seized.send(office, b"Send the convoy by the north road.", "&subject=Route")
    until(office.inbox, 30, "no delivery")
    delegate = net.keys / "delegate"

    def marks():
        item = office.get("/v1/mail?folder=inbox")["items"][0]
        shown = office.get(f"/v1/mail/{item['id']}")
        return office.inbox()[0]["sender_revoked"], item["sender_revoked"], shown["sender_revoked"]

    def is_revoked():
        return next(it for it in office.get("/v1/offices")["offices"] if it["name"] == seized.name)["revoked"]

    must("delegate", "revoke", "--dir", delegate, seized.name, "--office", office.dir)
    until(is_revoked, 30, "not revoked")
    print("revoked:   /v1/inbox, page's list, page's item:", marks())
    if not CONTROL:
        made = must("init", "office", "--dir", net.home / "successor")
        key = max(re.findall(r"\S+", made), key=len)
        must("delegate", "succeed", "--dir", delegate, seized.name, "--key", key, "--office", office.dir)
        until(lambda: not is_revoked(), 30, "no successor")
    api, listed, shown = marks()
    print("at the end: /v1/inbox, page's list, page's item:", (api, listed, shown))
    need(api, "/v1/inbox does not mark it")
    if not (listed and shown):
        return "/v1/inbox marks the old key's mail sender_revoked, and the staff page's /v1/mail shows it as sound"


run(test)
