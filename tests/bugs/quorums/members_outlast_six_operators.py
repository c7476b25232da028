# Takes minutes.
"""Six operators of twelve are killed, so no quorum is left. The anchor has three members. Field offices must never lose
their confirmation: not then, nor while the anchor's leader is killed and started again until every member has been,
nor while an operator restarts. Mail moves at each step, also from an office that has restarted.

--control: two operators are killed.
"""

import signal
import threading
import time

from rig.deployment import Deployment, api
from rig.verdict import CONTROL, run, say, until, within


def test():
    net, operators = Deployment(), [f"op{number}" for number in range(12)]
    net.found(operators, 3)
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Goma", "Bunia")
    members = net.grow("HQ")
    net.name_anchor("HQ", "--office", "HQ")
    for member in members:
        net.on_duty(member)

    pauses = []

    def watch():
        while (status := api("Goma", "GET", "/v1/status")[1])["rules_confirmed"]:
            time.sleep(0.1)
        pauses.append(status["why_not"])

    def moves(step):
        say(step)
        net.send("Bunia", "Goma", step.encode())
        return within(lambda: net.recv("Goma") == step.encode(), 60, 0.2) and not pauses

    def restart(folder):
        net.stop(folder, signal.SIGKILL)
        net.start(folder)

    threading.Thread(target=watch, daemon=True).start()
    for operator in operators[10 if CONTROL else 6 :]:
        for relay in net.relays[operator]:
            net.stop(relay, signal.SIGKILL)
    time.sleep(20)
    if not moves("the outage"):
        return f"mail stopped with the quorum: {pauses}"

    leader = members[[it["role"] for it in net.json("member", "list", "--dir", "HQ")["members"]].index("leader")]
    for member in sorted(members, key=lambda it: it != leader):
        restart(member)
        until(lambda: net.json("member", "list", "--dir", "HQ").get("failures_to_spare") == 1, 60, "not whole", 0.2)
        if not within(lambda it=member: net.is_on_duty(it), 60, 0.2):
            return f"{member} restarted, and did not take the duty up again"
    for folder in (*net.relays["op0"], "Bunia"):
        restart(folder)
    # Every word from before the restarts has run out by then.
    time.sleep(65)
    if not moves("the restarts"):
        return f"mail stopped after the restarts: {pauses}"

    found = [{it["warning"] for it in net.json("doctor", "--dir", it)["findings"]} for it in ("Goma", "op1-r0")]
    if not CONTROL and not all("anchor_alone" in warnings for warnings in found):
        return f"`doctor` does not say that mail hangs on the anchor: {found}"


run(test)
