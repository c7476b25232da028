"""An office whose packed history has a bad sector."""

import time

from .disks import lose_parity, root_page, zero_database
from .network import Network
from .verdict import need

PATHS = ["/v1/mail?folder=inbox", "/v1/mail?folder=drafts", "/v1/messages", "/v1/messages?state=failed"]
PATHS += ["/v1/mail?folder=sent"]
# None has mail. The parity mends at most eight pages.
EIGHT_MORE_TREES = ["history_uncollected", "history_index", "runs", "expiries", "forgotten_early", "copies"]
EIGHT_MORE_TREES += ["keys", "keys_by_prefix"]


def office_with_history(is_damaged, is_running=False, has_letter=False, is_beyond_parity=False):
    """A running one has been started before the damage."""
    a, b = Network(2, 48).offices
    b.greet(a)
    if has_letter:
        a.draft(b, "a" * 32, "from the staff page")
        a.json("POST", f"/v1/mail/{'a' * 32}/send", {"editor": "e", "count": 1})
        need(b.take(1, 60), "the letter was not delivered")
    ids = a.batch(b, [({}, b"x")] * 300)
    need(len(b.take(300, 60)) == 300, "not delivered")
    a.await_collected(ids)
    time.sleep(1)
    a.stop()
    lose_parity(a)
    at = root_page(a, "history")
    others = [root_page(a, tree) for tree in EIGHT_MORE_TREES if is_beyond_parity]
    if is_running:
        a.start()
    if is_damaged:
        for page in at, *others:
            zero_database(a, page, 512)
    return a


def list_statuses(office):
    return {office.call("GET", path)[0] for path in PATHS}
