"""docs/api.md: "A repeat keeps the first try's subject and fields."

A bulletin leaves an office out. Its repeat under the same key has another subject and field, as when a program puts the
time in them. Both offices must get the same.

--control: nobody is left out.
"""

from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(3, 48)
    a, b, c = net.offices
    a.restart("outbox_messages_per_recipient = 1")
    net.ready()

    def send(time):
        return a.json("POST", f"/v1/bulletins?subject={time}", b"curfew", Idempotency_Key="k", Meta_Issued=time)

    earlier = None if CONTROL else a.insist(c, b"earlier")
    first = send("monday")
    if earlier:
        need(first["left_out"] == [c.name] and c.take(1, 60), "no office is left out")
        a.await_state(earlier, "collected")
    need(send("tuesday")["id"] == first["id"], "the repeat has another id")
    got = [until(office.inbox, 60, "the bulletin does not arrive")[0] for office in (b, c)]
    one, other = ((entry["subject"], entry["meta"]) for entry in got)
    if one != other:
        return f"one bulletin has two subjects and sets of fields: {one} and {other}"


run(test)
