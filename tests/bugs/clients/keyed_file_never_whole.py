"""`send --key K --wait` of a large file exits 0 though the recipient can never have the file."""

import os

from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network()
    net.ready()
    sender, office, _ = net.offices
    body, path, out = os.urandom(40 << 20), net.home / "survey.zip", net.home / "out"
    path.write_bytes(body)

    def send(*more):
        return sender.cli("send", "--to", office.name, *([] if CONTROL else ["--key", "survey-7"]), *more, path)

    sender.stop()
    sender.configure("outbox_mb = 100")  # a quarter for one recipient, so the first try stops part way
    sender.configure("spares_give_way = true")  # or a file that cannot fit is refused at its first piece
    office.stop()
    sender.start()
    first = send()
    print("first try:", first.returncode, first.stderr)
    need(first.returncode == 1 and b"stopped at piece" in first.stderr, "it did not stop part way")
    office.start()

    def sent():
        return sender.get("/v1/messages")["messages"]

    until(lambda: all(it["state"] == "delivered" for it in sent()), 60, "the first pieces did not arrive")
    # What docs/cli.md advises for "Not whole yet" when the sender seems to have given up.
    need(office.cli("recv", "--discard", office.inbox()[0]["id"]).returncode == 0, "no discard")
    until(lambda: all(it["state"] == "collected" for it in sent()), 60, "the sender did not hear of the discard")
    sender.stop()
    sender.configure("outbox_mb = 1000", "spares_give_way = false")
    sender.start()
    again = send("--wait")
    print("again:", again.returncode, again.stdout, again.stderr)
    saved = office.cli("recv", "--out", out)
    print("recv:", saved.returncode, saved.stdout, saved.stderr)
    if again.returncode == 0 and not any(it.read_bytes() == body for it in out.iterdir()):
        return (
            f"send --wait exited 0 and its id reads {sender.state(again.stdout.decode().strip())}, but the "
            "recipient has only the last pieces"
        )


run(test)
