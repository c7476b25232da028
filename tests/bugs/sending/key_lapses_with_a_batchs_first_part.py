"""A batch's first message is collected, and its second stays in the inbox. The sender runs for 27 hours.

--control: for 20.
"""

from rig.times import HOUR, World
from rig.verdict import CONTROL, run


def test():
    net = World(offices=2)
    laptop, hq = net.offices
    hq.greet(laptop)
    form, kind = b"--edge\r\n\r\norder\r\n" * 2 + b"--edge--", "multipart/mixed; boundary=edge"
    first, last = laptop.json("POST", f"/v1/batch?to={hq}", form, Content_Type=kind, Idempotency_Key="k")["messages"]
    laptop.await_state(last["id"], "delivered")
    hq.collect(first["id"])
    laptop.await_state(first["id"], "collected")
    net.run_on(laptop, (20 if CONTROL else 27) * HOUR)
    laptop.ready()
    laptop.insist(hq, b"other mail")
    if not laptop.json("GET", "/v1/messages?key=k")["messages"]:
        return "`?key=` lists nothing for a batch with unsettled mail"


run(test)
