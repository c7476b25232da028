"""A nurse's link reads `health`, and may write only on the common channel. Her reply to a letter on `health` quotes it,
and must not reach all of its sender's staff. --control: she may write on `health` too.
"""

from rig.browser import browser
from rig.mail import deliver, items
from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net = Network(2, 48)
    net.ready()
    hq, field = net.offices
    common = ["--can", "send,read", "--channel", "default"]
    guard = hq.scoped("guard", *common)
    nurse = field.scoped("nurse", *common, "--channel" if CONTROL else "--read-channel", "health")
    deliver(hq, field, b"The driver's test was positive.", "&channel=health")

    do = browser(nurse)
    do("page.click('#rows a')")
    do("button('Reply').click()")
    do("page.getByText('Draft saved').waitFor()")
    do("page.press('#text', 'Control+Enter')")
    until(lambda: hq.inbox() or do("page.getByText('has not been sent').isVisible()"), 60, "neither sent nor refused")
    if seen := items(guard, "inbox"):
        return "a guard reads " + repr(guard.get(f"/v1/mail/{seen[0]['id']}")["text"])


run(test)
