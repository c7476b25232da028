"""Restarts in turn under load, while some members are dead."""

from signal import SIGKILL, SIGTERM

from .load import Load
from .verdict import CONTROL, need, until, within


def restart_in_turn(net, dead, reboots):
    """Gives words for what went wrong. With `reboots`, the machines lose their memory, and the last its disk too."""
    net.ready()
    load, others = Load(net), [member for member in net.members if member not in dead]
    need(load.moves(), "no mail moves")
    for member in [] if CONTROL else dead:
        member.kill()
    for turn, member in enumerate(others):
        need(load.moves(), "no mail moves")
        if reboots:
            until(lambda by=member: net.listing(by)["failures_to_spare"], 120, "no failure can be spared")
        member.stop(SIGKILL if turn % 2 else SIGTERM)
        if reboots:
            member.lose_memory()
        if reboots and member is others[-1]:
            member.wipe()
        else:
            member.launch()
        if not within(member.serves, 60):
            return f"a member that restarted does not serve: {member.cli('member list').out}"
    return load.finish()
