"""The page of the members' catalog goes bad at a plain office, where it holds nothing. The office must start, and its
mail arrive. --control: it stays sound.
"""

from rig.disks import lose_parity, root_page, zero_database
from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    b.stop()
    id = a.send(b, b"queued")
    a.stop()
    lose_parity(a)
    if not CONTROL:
        zero_database(a, root_page(a, "copies"), 512)
    a.launch()
    until(lambda: a.is_dead() or a.serves(), 60, "it neither serves nor exits")
    if a.is_dead():
        return f"a page that holds nothing stops the office: {a.cli('repair', '--lose-mail').err}"
    b.start()
    if b.take(1, 60) != [(id, b"queued")]:
        return "the mail did not arrive"


run(test)
