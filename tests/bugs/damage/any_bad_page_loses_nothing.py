"""An office of one machine is killed with history, queued mail, an inbox and a draft. Each page of its `store.db` is
then zeroed in turn, together with one other. It must start by itself, and answer all as before. --control: none is.
"""

from rig.disks import PAGE, zero_database
from rig.network import Network
from rig.verdict import CONTROL, need, run, within

DRAFT = "0" * 32


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    settled = a.batch(b, [({}, b"x")] * 300)
    need(len(b.take(300, 120)) == 300, "the mail did not arrive")
    a.await_collected(settled)
    received = b.batch(a, [({}, b"in %d" % n) for n in range(60)])
    b.await_state(received[-1], "delivered")
    b.stop()
    queued = [a.send(b, b"out", Idempotency_Key=f"k{n}") for n in range(80)]
    a.draft(b, DRAFT, "a draft")

    def answers():
        return (
            a.fates(settled[::10]),
            [a.call("GET", f"/v1/inbox/{id}")[:2] for id in received[::5]],
            [a.get(f"/v1/messages?key=k{n}")["messages"][0]["id"] for n in range(0, len(queued), 8)],
            b"a draft" in a.call("GET", f"/v1/mail/{DRAFT}")[1],
        )

    before = answers()
    need(before[2] == queued[::8] and before[3] and before[1][0][0] == 200, f"it answers {before}")
    a.kill()
    pages = (a.data / "store.db").stat().st_size // PAGE
    need(pages > 40, "the store is small")
    for page in range(pages):
        for bad in [] if CONTROL else [page, page * 7 % pages]:
            zero_database(a, bad * PAGE, PAGE)
        process = a.launch()
        within(lambda: process.poll() is not None or a.serves(), 60, 0.02)
        if not a.serves():
            return f"with page {page + 1} bad it does not start: {a.last_words()}"
        if (after := answers()) != before:
            return f"with page {page + 1} bad it answers {after}"
        a.kill()
    need(CONTROL or a.said("has been mended, with no loss"), "it has not said what it did")


run(test)
