"""A letter to a group waits for the office's link. In the same tab its writer removes it, and erases it for good. It
must stay erased. --control: Send was never pressed.
"""

from signal import SIGSTOP

from rig.browser import browser
from rig.connectors import keys_of
from rig.mail import items
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, say, until, within


def test():
    net = Network(3, 48)
    net.ready()
    here, *others = net.offices
    enrol = ["delegate", "enrol", "--dir", net.keys / "delegate", "--office", here.dir]
    for office in others:
        must(*enrol, office, "--key", keys_of(here)[office.name], "--group=health")
    net.signal_relays(SIGSTOP)
    here.restart()

    do = browser(here)
    do("page.click('#write')")
    do("page.fill('#to', 'health')")
    do("page.getByRole('option', {name: 'group health'}).click()")
    do("page.fill('#text', 'The names of our drivers.')")
    do("page.getByText('Draft saved').waitFor()")
    if not CONTROL:
        do("page.click('#send')")
        do("page.getByText('Leave this page open').waitFor()")
    do("page.click('#tabs a[href=\"#drafts\"]')")
    do("page.check('#rows input')")
    do("button('Remove').click()")
    until(lambda: items(here, "removed"), 30, "not removed")
    do("page.click('#tabs a[href=\"#removed\"]')")
    do("page.check('#rows input')")
    do("button('Erase now').click()")
    do("page.press('dialog [value=erase]', 'Enter')")
    until(lambda: not items(here, "removed"), 30, "not erased")
    if back := within(lambda: items(here, "drafts"), 20):
        say(do("page.innerText('#notices')"))
        return f"what was erased for good is back in Drafts: {back[0]['text']!r}"


run(test)
