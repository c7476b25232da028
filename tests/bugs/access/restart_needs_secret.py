"""A running member must live through the restart of the other two, also when its key is locked (P105).

The third member's key is locked with --key-file. The file is taken away once it has started, as a USB stick would
be. Then the other two are restarted. With --control the file stays.
"""

from rig.network import stopped_network
from rig.program import cli
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    net = stopped_network(offices=2, members=3)
    one, two, third = net.members
    stick = net.home / "stick"
    need(cli("key", "lock", "--dir", third.dir, "--key-file", stick).returncode == 0, "the key was not locked")
    net.start()
    if not CONTROL:
        stick.unlink()
    for member in (one, two):
        member.kill()
    for member in (one, two):
        member.lose_memory()
        member.launch()
    until(lambda: one.can_send() and two.can_send() or third.is_dead(), 40, "the office did not come back")
    if within(lambda: third.is_dead(), 10):
        say("the other two can send:", within(lambda: one.can_send() and two.can_send(), 20))
        return f"the member that nobody touched has exited: {third.last_words()}"
    if not within(third.can_send, 30):
        return "the third member runs but does not serve"


run(test)
