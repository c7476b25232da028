"""Chen's personal link may only read. Headquarters writes to his channel, and his office's own link answers for him.
The answer, which quotes the letter, must not reach a Chen at headquarters. --control: his link may send too.
"""

from rig.browser import browser
from rig.mail import deliver, items
from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net = Network(2, 48)
    net.ready()
    hq, field = net.offices
    channels = ["--read-channel", "chen", "--read-channel", "default"]
    namesake = hq.scoped("chen", "--can", "send,read", *channels)
    field.scoped("chen", "--can", "send,read" if CONTROL else "read", *channels)
    deliver(hq, field, b"Your contract ends in May.", "&channel=chen")

    do = browser(field)
    do("page.click('#rows a')")
    do("button('Reply').click()")
    do("page.getByText('Draft saved').waitFor()")
    do("page.press('#text', 'Control+Enter')")
    until(hq.inbox, 60, "no answer came")
    if seen := items(namesake, "inbox"):
        return "the other Chen reads " + repr(namesake.get(f"/v1/mail/{seen[0]['id']}")["text"])


run(test)
