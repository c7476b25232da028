"""A backlog for a revoked office is cancelled, as the guide advises for a full outbox. Each cancel has the store read
all the mail that was cancelled before it, so the work grows with the square of the backlog. It compares processor time,
which a busy machine changes little. Control: that office is only switched off.
"""

from concurrent.futures import ThreadPoolExecutor

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, say, until

BACKLOG, SAMPLE = 10_000, 300


def test():
    net = Network(offices=2, relays=48)
    net.ready()
    hq, gone = net.offices
    gone.stop()
    if not CONTROL:
        must("delegate", "revoke", "--dir", net.keys / "delegate", gone.name, "--office", hq.dir)
    ids = hq.batch(gone, [({}, b"report")] * BACKLOG)
    reason = "recipient_unreachable" if CONTROL else "recipient_revoked"
    until(lambda: hq.fate(ids[-1]) == ("waiting", reason), 60, f"the mail does not wait as `{reason}`")

    def cancel(id):
        hq.json("DELETE", f"/v1/messages/{id}")

    def cost_ms(sample):
        before = hq.processor_seconds()
        for id in sample:
            cancel(id)
        return (hq.processor_seconds() - before) * 1000 / len(sample)

    first = cost_ms(ids[:SAMPLE])
    with ThreadPoolExecutor(32) as clients:
        list(clients.map(cancel, ids[SAMPLE:-SAMPLE]))
    last = cost_ms(ids[-SAMPLE:])
    costs = f"{first:.1f} ms of processor at first, and {last:.1f} ms after {BACKLOG - SAMPLE}"
    say(costs)
    if last > 4 * first:
        return f"each cancel of mail for a revoked office costs more than the last: {costs}"


run(test)
