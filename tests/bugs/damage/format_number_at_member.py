"""One bit of the format number flips in a stopped member's database. It must mend that, or copy the database afresh."""

from rig.network import Network
from rig.verdict import CONTROL, run, within

FORMAT_NUMBER_ENDS_AT = 63
TO_A_LATER_FORMAT, TO_AN_EARLIER_ONE = 0x80, 0x04


def test():
    net = Network(2, 48, members=3)
    net.ready()
    member = net.members[2]
    for bit in [TO_A_LATER_FORMAT, TO_AN_EARLIER_ONE]:
        member.stop()
        with (member.data / "store.db").open("r+b") as database:
            last = database.read(FORMAT_NUMBER_ENDS_AT + 1)[-1]
            database.seek(FORMAT_NUMBER_ENDS_AT)
            database.write(bytes([last if CONTROL else last ^ bit]))
        member.launch()
        if not within(lambda: member.serves() or member.is_dead(), 120) or member.is_dead():
            return f"the member does not serve: {member.last_words()}"


run(test)
