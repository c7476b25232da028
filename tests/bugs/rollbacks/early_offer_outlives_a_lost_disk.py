"""A far sender's first mail is shown under an early offer, while nothing that its recipient sends gets out. One message
is cancelled, and the recipient loses its power and its disk. What comes again must be marked, and the cancelled one
must not read as if nobody had seen it (R10, R11).
"""

import json
import threading

from rig.network import Network
from rig.program import must
from rig.proxy import far_proxy
from rig.verdict import run, until, within


def publish_reach(net):
    """Shares leave ahead of the challenge only if the recipient's card says what it reaches."""
    folder, sheet = net.offices[0].dir, net.home / "offices.csv"
    offices = json.loads(must("roster", "show", folder, "--json"))["offices"]
    sheet.write_text("name,key,blocked\n" + "".join(f"{it['name']},{it['key']},none\n" for it in offices))
    must("delegate", "import", "--dir", net.keys / "delegate", sheet, "--office", folder)


def test():
    net, is_mute = Network(2, 48), threading.Event()
    sender, recipient = net.offices
    net.ready()
    publish_reach(net)
    sender.configure(far_proxy(7598, 0.02))
    recipient.configure(far_proxy(7599, 0.02, holds_up=is_mute.is_set))

    def meet_as_strangers():
        """A sender whose relays answer late makes no early offer, so a busy machine can need several tries."""
        sender.kill()
        is_mute.clear()
        for office in (recipient, sender):
            office.wipe()
        net.ready()
        is_mute.set()
        ids = [sender.send(recipient, b"first", f"&channel={channel}") for channel in ("pay", "stock", "pay")]
        return within(recipient.inbox, 5) and ids

    ids = until(meet_as_strangers, 300, "no mail was shown under an early offer")
    cancelled, *shown = [entry["id"] for entry in recipient.inbox()]
    sender.call("DELETE", f"/v1/messages/{cancelled}")
    # The old line stays mute, so the early offer is all that the sender knows of that start.
    recipient.configure(far_proxy(7600, 0.02))
    recipient.wipe()
    kept = [id for id in ids if id != cancelled]
    if not within(lambda: sender.state(cancelled) == "failed" and {*map(sender.state, kept)} == {"delivered"}, 120):
        return f"mail is stuck: {sender.fates(ids)}"
    if not sender.message(cancelled).get("maybe_delivered"):
        return "mail that was shown has failed, and is not `maybe_delivered`"
    marks = {entry["id"]: entry.get("redelivered") for entry in recipient.inbox()}
    if marks.keys() != set(kept) or not all(map(marks.get, shown)):
        return f"of {kept}, {shown} had been shown, and the new disk has {marks}"


run(test)
