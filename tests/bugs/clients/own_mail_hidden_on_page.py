"""Mail that an office sends to itself is missing from the page's Inbox, and a send-only token can search its text."""

from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net = Network()
    net.ready()
    office, other, _ = net.offices
    token = office.cli("token create", "writer", "--can", "send").stdout.decode().strip()
    message = (other if CONTROL else office).send(office, b"The safe house is in Zanzibar", "&subject=Note")
    until(office.inbox, 30, "no delivery")

    def ids(query, **more):
        return [it["id"] for it in office.get(f"/v1/mail?{query}", **more)["items"]]

    inbox = ids("folder=inbox")
    found = {word: ids(f"folder=sent&search={word}", token=token) for word in ("zanz", "mombasa")}
    print(
        "/v1/inbox:", [it["id"] for it in office.inbox()], "page's Inbox:", inbox, "send-only token's searches:", found
    )
    wrong = ["it is in /v1/inbox and not in the page's Inbox"] * (message not in inbox)
    wrong += ["a token without `read` finds it by the words of its body"] * (found["zanz"] != found["mombasa"])
    return "; ".join(wrong)


run(test)
