"""docs/store.md: an office of one machine mends "any one bad block of its log from stored sums. It does so as it meets
them".

Trigger: the inbox has just been emptied, and the block of the log in which its page ends reads as zeros.
--control: that block reads as noise.
"""

import os

from rig.disks import PAGE, logged_pages
from rig.keeping import query
from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    a, b = Network(2, 48).offices
    a.greet(b)
    a.stop()
    ((page,),) = query(a, "SELECT rootpage FROM sqlite_master WHERE name = 'inbox'")
    a.start()

    def log_empty_inbox():
        id = b.send(a, b"a note")
        a.take(1, 30)
        b.await_state(id, "collected")
        return logged_pages(a).get(page)

    def has_met_damage():
        end = until(log_empty_inbox, 60, "the page is never in the log") + PAGE
        with open(a.data / "store.db-wal", "r+b") as log:
            os.pwrite(log.fileno(), os.urandom(PAGE) if CONTROL else bytes(PAGE), (end - 1) // PAGE * PAGE)
        a.inbox()
        return a.said("check the disk")

    until(has_met_damage, 60, "it met no damage")
    status, id = a.call("GET", "/v1/inbox")[0], b.send(a, b"a later note")
    within(lambda: a.is_dead() or b.state(id) == "delivered", 30)
    if status != 200 or a.is_dead() or a.said("has a bad page"):
        return f"one zeroed block of the log is not mended: the inbox gives {status}, and then: {a.last_words()}"


run(test)
