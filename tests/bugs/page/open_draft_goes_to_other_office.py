"""A draft is reopened, its recipient is renamed, and the writer types on. The draft no longer follows that office, and
goes to the one that has taken over its name (with --no-heir: to nobody). Control: the renames come before the draft
is reopened.
"""

import sys

from rig.browser import browser
from rig.mail import draft, rename
from rig.network import Network
from rig.verdict import CONTROL, run, within


def test():
    net = Network()
    net.ready()
    writer, meant, other = net.offices
    draft(writer, [meant], "For your eyes only.")

    def renames():
        rename(net, writer, meant.name, "Goma South")
        if "--no-heir" not in sys.argv:
            rename(net, writer, other.name, meant.name)

    do = browser(writer)
    if CONTROL:
        renames()
    do("page.click('#tabs a[href=\"#drafts\"]')")
    do("page.click('#rows a')")
    do("page.locator('#chosen .chip').waitFor()")
    if not CONTROL:
        renames()
    do("page.locator('#text').pressSequentially(' Regards.')")
    do("page.getByText('Draft saved').waitFor()")
    do("page.click('#send')")
    within(lambda: meant.inbox() or other.inbox(), 15)
    print(do("page.innerText('body')"))
    if not meant.inbox():
        return (
            "the office that was chosen got nothing, and another got "
            f"{[other.call('GET', '/v1/inbox/' + it['id'])[1] for it in other.inbox()]}"
        )


run(test)
