"""Two tabs have one draft with a file. Tab 1 leaves the file out, and then discards some other draft. Tab 2 types, and
its version is kept with the file listed, but its bytes are gone. Control: no other draft is discarded.
"""

import os

from rig.browser import browser
from rig.mail import draft, items
from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    a, b = Network(2, 48).offices
    other = draft(a, [b], "Unrelated")
    id = draft(a, [b], "See the survey.", [os.urandom(300_000)])
    tabs = [browser(a), browser(a)]
    for tab in tabs:
        tab("page.click('#tabs a[href=\"#drafts\"]')")
        tab("page.getByText('See the survey.').locator('visible=true').first().click()")
        tab("page.locator('#attached li').waitFor()")
    tabs[0]("page.click('#attached button')")
    until(lambda: a.get(f"/v1/mail/{id}")["version"]["editor"] != "e", 10, "tab 1 did not save")
    if not CONTROL:
        a.json("DELETE", f"/v1/mail/{other}", {"draft": {"editor": "e", "count": 1}})
    count = len(items(a, "drafts"))
    tabs[1]("page.fill('#text', 'See the survey, please.')")
    until(lambda: len(items(a, "drafts")) > count, 10, "no second version")
    tabs[1]("page.click('#send')")
    if not within(lambda: len(b.inbox()) == 2, 10):
        return f"tab 2's version has lost its file: {[[f['whole'] for f in it['files']] for it in items(a, 'drafts')]}"


run(test)
