"""Mail from one office must not hang another office's staff page, nor keep that office from stopping (P170, P84).

An office sends 40 texts of 500 KB, each one Arabic word that ends in a long run of Arabic-Indic digits. With
--control the same texts have a space after every 20 digits.
"""

import signal

from rig.network import Network
from rig.verdict import CONTROL, run, say, until, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    a.ready()
    b.ready()
    digits = ("\u0663" * 20 + (" " if CONTROL else "")) * 12_500
    for _ in range(40):
        a.send(b, ("\u0648\u0628\u0627\u0644\u0628" + digits).encode())
    until(lambda: len(b.inbox()) == 40, 60, "the mail did not arrive", 0.5)
    answers = []
    while len(answers) < 2 and 200 not in answers:  # each waits for 30 s
        answers.append(b.call("GET", "/v1/mail?folder=inbox")[0])
    b.signal(signal.SIGTERM)
    stopped = within(lambda: b.is_dead(), 20)
    if not stopped:
        b.signal(signal.SIGKILL)
    said = f"the page's inbox gave {answers} (0 is no answer in 30 s); stopped within 20 s of SIGTERM: {stopped}"
    say(said)
    return (200 not in answers or not stopped) and said


run(test)
