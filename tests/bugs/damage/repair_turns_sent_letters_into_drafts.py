"""docs/store.md, "Repair": a lost draft, copy or mark "is gone". docs/page.md: Drafts has letters "until they are
sent".

Trigger: an office has sent 100 letters from its staff page. One page of the table `documents` is lost beyond the
parity, and `repair --lose-mail` is run. No letter that has been delivered may then be listed as a draft.
--control: no page is lost.
"""

from rig import mail
from rig.disks import PAGE, lose_parity, root_page, zero_database
from rig.keeping import leaves
from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    for n in range(100):
        need(mail.send_draft(a, mail.draft(a, [b], f"Pay invoice {n}."))[0] == 204, "a letter is refused")
    until(lambda: len(b.inbox()) == 100, 60, "the letters do not arrive")
    a.stop()
    if not CONTROL:
        root_page(a, "documents")
        lose_parity(a)
        zero_database(a, leaves(a, "documents")[0], PAGE)
    need(a.cli("repair", "--lose-mail", show=True).returncode == 0, "no repair")
    a.start()
    if drafts := mail.items(a, "drafts"):
        return f"{len(drafts)} letters that have been delivered are listed as drafts, ready to be sent"


run(test)
