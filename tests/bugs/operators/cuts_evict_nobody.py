"""A token is offered no live relay's slot: not while the service alone cannot reach that relay, and not while the
service is on a side with most of its relays and no quorum.
"""

from pathlib import Path

from rig.joining import DEAD_AFTER, SERVICE_GROUP, Joining, cut, has_quorum
from rig.verdict import need, run, until, within


def evicts(net, token):
    return within(lambda: "no slot is vacant" not in str(net.join("thief", token)), 5 * DEAD_AFTER, 0.5)


def test():
    net = Joining()
    token = net.token("--slots", 11)
    need({net.boot(f"new-{nth}", token) for nth in range(3)} == {8, 9, 10}, "the vacancies were not filled")
    net.hurry()

    cut(f"meta skgid {SERVICE_GROUP} tcp dport 7401 reject with tcp reset")
    if evicts(net, token):
        return f"a relay that only the service cannot reach is given up: {Path('service.log').read_text()}"

    groups, ports = f"{{ {SERVICE_GROUP}, 5000-5006 }}", "7401-7407"
    outward = f"meta skgid {groups} tcp dport 7408-7499 reject with tcp reset"
    cut(outward, f"meta skgid != {groups} tcp dport {ports} reject with tcp reset")
    until(lambda: not any(map(has_quorum, net.relays["north"][:7])), 180, "the side keeps its quorum")
    net.await_log("none counts as dead", after="most relays answer")
    if evicts(net, token):
        return f"a side with no quorum gives up a relay of the other: {Path('service.log').read_text()}"


run(test)
