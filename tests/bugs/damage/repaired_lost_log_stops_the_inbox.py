"""docs/promises.md: after both logs are lost, "`repair --lose-mail` goes on without those writes". The command says
that the office "goes on as after a restore", and that "collected mail may come again".

Trigger: an office collects one message, and its sender hears of that. It is killed within 5 s, loses its log and is
repaired. The reader of docs/api.md must then get the other mail. --control: the log is kept.
"""

from rig.keeping import empty_logs
from rig.network import Network
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    a, b = Network(2, 48).offices
    a.greet(b)
    first, *others = [b.send(a, b"note %d" % number) for number in range(3)]
    b.await_state(others[-1], "delivered")
    # A stop empties the log.
    a.restart()
    a.ready()
    before = (a.data / "bodies").read_bytes()
    need(a.collect(first) == 204, "it is not collected")
    b.await_state(first, "collected")
    until(lambda: (a.data / "bodies").read_bytes() != before, 30, "its body is not erased")
    a.kill()
    if not CONTROL:
        empty_logs(a)
    repair = a.cli("repair", "--lose-mail", show=True)
    need(repair.returncode == 0 and (CONTROL or "are lost" in repair.out), "no write was lost, or the repair failed")
    a.start()
    a.ready()
    others.append(b.send(a, b"a later note"))
    b.await_state(others[-1], "delivered")
    got = set()
    if not within(lambda: got.update(id for id, _ in a.read_as_documented()) or got >= set(others), 15):
        answer = a.call("GET", "/v1/inbox/bodies")
        say("the sender reads", b.fate(first))
        return f"the reader gets {len(got) or 'none'} of the sound mail: {answer}"


run(test)
