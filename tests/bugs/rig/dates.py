"""The date of mail that is accepted with no link."""

import signal
import time
from datetime import datetime

from .verdict import until


def error_of_date(net, sender, recipient, **env):
    """Starts the sender, which takes a note while no relay answers. Gives its `sent_at` less the machine's time."""
    net.signal_relays(signal.SIGSTOP)
    sender.start(**env)
    id, sent = sender.send(recipient, b"accepted with the link down"), time.time()
    net.signal_relays(signal.SIGCONT)
    (entry,) = until(lambda: [it for it in recipient.inbox() if it["id"] == id], 120, "not delivered")
    return datetime.fromisoformat(entry["sent_at"]).timestamp() - sent
