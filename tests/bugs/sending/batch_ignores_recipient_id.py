"""docs/api.md: "A name can pass to another office. To be sure of the recipient, add the header `Recipient-Id`".

An office's name passes to another. A batch has that header on the request, and a second one on its part. Each must
reach the office of that id, or be refused.

--control: no renames.
"""

import json

from rig.mail import rename
from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    net = Network(3, 48)
    net.ready()
    a, meant, heir = net.offices
    (id,) = (it["id"] for it in a.json("GET", "/v1/offices")["offices"] if it["name"] == meant.name)
    if not CONTROL:
        rename(net, a, meant.name, "Goma South")
        rename(net, a, heir.name, meant.name)
    sent = {"single": a.send(meant, b"salaries", Recipient_Id=id)}
    for where, on_request, on_part in [("request", {"Recipient-Id": id}, ""), ("part", {}, f"Recipient-Id: {id}\r\n")]:
        form = f"--cut\r\nTo: {meant}\r\n{on_part}\r\nsalaries\r\n--cut--\r\n".encode()
        status, answer = a.call("POST", "/v1/batch", form, on_request, Content_Type="multipart/mixed; boundary=cut")
        need(status in (202, 400), f"the batch gets {status}")
        if status == 202:
            sent[where] = json.loads(answer)["messages"][0]["id"]
    for message in sent.values():
        a.await_state(message, "delivered")
    astray = [where for where, it in sent.items() if heir.call("GET", f"/v1/inbox/{it}") == (200, b"salaries")]
    need("single" not in astray, "a single send goes astray too")
    if astray:
        return f"a batch with `Recipient-Id` on its {' or '.join(astray)} went to the office that has taken the name"


run(test)
