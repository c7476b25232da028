"""A bit flips in `store.db-wal` under a lone office, in no row. The office sees it, and is restarted as `doctor` says:
once after it has accepted more mail, and once as soon as a list has met the page. All accepted mail must arrive.
--control: no bit flips.
"""

import os

from rig.disks import PAGE, TRAILER, flip, logged_pages
from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    b.stop()
    accepted = []

    def send_more():
        # It stops by itself if its own command meets the page.
        accepted.extend(filter(None, (a.try_send(b, os.urandom(20)) for _ in range(30))))

    def list_mail():
        a.get("/v1/messages?limit=1000")

    for meet in list_mail, send_more:
        mended = a.said("log has been mended")

        def has_met_damage(meet=meet, mended=mended):
            accepted.extend(a.batch(b, [({}, b"x")] * 100))
            _, at = sorted(logged_pages(a).items())[-2]
            if not CONTROL:
                flip(a, at + PAGE - TRAILER, "store.db-wal")
            meet()
            return CONTROL or a.said("log has been mended") > mended

        until(has_met_damage, 60, "it met no damage")
        a.stop()
        a.launch()
        until(lambda: a.is_dead() or a.serves(), 60, "it neither serves nor exits")
        if a.is_dead():
            return f"a flipped bit that the office had seen has cost confirmed writes: {a.last_words()}"
    b.start()
    if (got := [id for id, _ in b.take(len(accepted), 120)]) != accepted:
        return f"{len(got)} of {len(accepted)} accepted messages arrive"


run(test)
