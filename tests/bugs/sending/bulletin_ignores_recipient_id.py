"""docs/api.md: "To be sure of the recipient, add the header `Recipient-Id`". A bulletin with that header must be
refused, or reach only that office. --control: it names the office by `to`.
"""

from rig.network import Network
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(3, 48)
    net.ready()
    hq, meant, other = net.offices
    id = next(it["id"] for it in hq.get("/v1/offices")["offices"] if it["name"] == meant.name)
    query, headers = (f"?to={meant}", {}) if CONTROL else ("", {"Recipient-Id": str(id)})
    status, answer = hq.call("POST", f"/v1/bulletins{query}", b"for one office", headers)
    need(status in (202, 400), f"it gives {status} {answer}")
    if status == 202 and need(meant.take(1, 60), "nothing arrives") and within(other.inbox, 20):
        return f"mail with the id of {meant} has also reached {other}"


run(test)
