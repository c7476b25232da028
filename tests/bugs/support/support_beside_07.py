"""In a network of 0.7 with its relays, two offices are upgraded. One asks the other, and tells at once that an office
of 0.7 cannot be asked. An observer of 0.7 reads the reports that have waits and backlogs in them.
"""

from rig.network import Network
from rig.observer import ask, await_reports, name_observer, row_of
from rig.program import PROGRAM, release
from rig.verdict import run, until, within


def test():
    old = release("0.7")
    net = Network(4, 48, program=old)
    net.ready()
    hq, field, old_hq, absent = net.offices
    absent.stop()
    for office in hq, field:
        office.stop()
        office.start(PROGRAM)
        office.ready()
    field.await_state(field.send(hq, b"timed"), "delivered")
    field.send(absent, b"waits")
    until(lambda: field.get("/v1/status")["oldest_waiting_s"] > 11, 60, "its mail does not wait", 0.5)
    for observer in hq, old_hq:
        name_observer(net, observer, program=old)
    await_reports(hq, field, old_hq)

    row = row_of(hq, field)
    if not (row["wait_ms"] and row["waiting"]) or row_of(hq, old_hq)["wait_ms"]:
        return f"today's observer shows {row}, and {row_of(hq, old_hq)}"
    if not within(lambda: row_of(old_hq, field).get("undelivered") == 1, 90, 0.2):
        return f"an observer of 0.7 shows {row_of(old_hq, field)}"
    if (done := ask(hq, "doctor", field)).returncode != 0:
        return f"through relays of 0.7, an office answers {done.out} {done.err}"

    dropped = old_hq.metric("dropped_frames_total")
    done, never = ask(hq, "status", old_hq), ask(hq, "status", absent)
    if done.returncode != 1 or "version 0.7" not in done.err or "never reported" not in never.err:
        return f"asking gives exit {done.returncode}: {done.err}; {never.err}"
    old_hq.await_state(old_hq.send(hq, b"after"), "delivered")
    # Copies of reports count as dropped too, and a question would be dozens of frames.
    if old_hq.inbox() or old_hq.metric("dropped_frames_total") > dropped + 12:
        return f"the office of 0.7 was sent a question: {old_hq.inbox()}, {old_hq.metric('dropped_frames_total')}"


run(test)
