"""Amina's bulletin to a group waits for the office's link. Bea signs her out of that tab, which tells her to use a
new tab. She does, and closes that when she leaves. Her mail must not then open by itself in Amina's tab.
--control: Bea takes a new tab from the start.
"""

from signal import SIGCONT, SIGSTOP

from rig.browser import browser
from rig.connectors import keys_of
from rig.mail import deliver
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(3, 48)
    net.ready()
    here, *others = net.offices
    enrol = ["delegate", "enrol", "--dir", net.keys / "delegate", "--office", here.dir]
    for office in others:
        must(*enrol, office, "--key", keys_of(here)[office.name], "--group=health")
    amina, bea = (here.scoped(name, "--can", "send,read", "--read-channel", name) for name in ("amina", "bea"))
    deliver(others[0], here, b"Your test was positive.", "&channel=bea")
    net.signal_relays(SIGSTOP)
    here.restart()

    do = browser(amina)
    do("page.click('#write')")
    do("page.fill('#to', 'health')")
    do("page.getByRole('option', {name: 'group health'}).click()")
    do("page.fill('#text', 'Stocks are low.')")
    do("page.click('#send')")
    do("page.getByText('Leave this page open').waitFor()")
    if not CONTROL:
        do("button('Sign out').click()")
        do("page.getByText('in a new tab').waitFor()")
    do("globalThis.second = await page.context().browser().newPage()")
    do(f"second.goto('http://{here.address}/')")
    do(f"second.fill('#token', '{bea.token}')")
    do("second.press('#token', 'Enter')")
    do("second.getByText('Your test was positive').waitFor()")
    do("second.close()")

    net.signal_relays(SIGCONT)
    until(others[0].inbox, 120, "the bulletin never went")
    if within(lambda: do("page.getByText('Your test was positive').isVisible().catch(() => false)"), 10, 0.5):
        return "after Bea has closed her tab and left, Amina's tab shows Bea's letter"


run(test)
