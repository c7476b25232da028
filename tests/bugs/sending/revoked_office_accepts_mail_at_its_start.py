"""A revoked office is started, and a program sends at once. The office holds those sends for 5 s to hear from its
relays, is told that it is revoked, and then accepts them. Control: the program sends once the office knows.
"""

from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=2, relays=48)
    net.ready()
    hq, seized = net.offices

    def knows():
        return seized.get("/v1/status").get("revoked")

    def send():
        return seized.call("POST", f"/v1/messages?to={hq}", b"report")[0]

    must("delegate", "revoke", "--dir", net.keys / "delegate", seized.name, "--office", hq.dir)
    until(knows, 60, "the office does not learn of its revocation")
    need(send() == 403, "a send was not refused before the restart")
    # On a slow machine the office's wait can end before it knows, and then it may accept.
    for _ in range(5):
        seized.stop()
        # The relays' answer is a second late, as on a far link.
        net.signal_relays(SIGSTOP)
        seized.start()
        sends = [] if CONTROL else [ThreadPoolExecutor().submit(send) for _ in range(5)]
        within(lambda sends=sends: any(it.done() for it in sends), 1)
        net.signal_relays(SIGCONT)
        until(knows, 60, "the office does not learn of its revocation again")
        unanswered = [it for it in sends if not it.done()]
        answers = [send(), *(it.result() for it in unanswered)]
        if 202 in answers:
            return f"a revoked office that knows it accepts {answers.count(202)} sends that had waited for its relays"
        if unanswered or CONTROL:
            return None


run(test)
