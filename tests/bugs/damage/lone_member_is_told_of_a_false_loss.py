"""docs/store.md: "If `repair` would lose mail, it counts that and changes nothing until you add `--lose-mail`."

Trigger: a lone member is killed and loses both logs. Its group's log still has every write, so `repair` must not
say that mail has to be given up. --control: the log is kept.
"""

from rig.group import Group
from rig.keeping import empty_logs
from rig.program import must
from rig.verdict import CONTROL, need, run


def test():
    net = Group()
    hub, field = net.offices
    net.ready()
    net.healthy()
    for number in "32":
        must("member", "remove", number, "--dir", hub.dir)
    field.stop()
    # A stop empties the log.
    hub.restart()
    id = hub.insist(field, b"the last write")
    hub.kill()
    if not CONTROL:
        empty_logs(hub)
    if hub.cli("repair", show=True).returncode == 0:
        return None
    said = must("repair", "--dir", hub.dir, "--lose-mail")
    hub.start()
    need(hub.message(id), "the last write is lost after all")
    return f"`repair` needs --lose-mail though nothing is lost, and says: {said}"


run(test)
