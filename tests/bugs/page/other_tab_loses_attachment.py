"""Two tabs have one draft with a file. Tab 1 leaves the file out. Tab 2 then types, and its version is kept as a new
draft that lists the file, whose bytes are gone. --control: tab 1 changes the subject instead. --old: release 0.4.
"""

import os
import sys

from rig.browser import browser
from rig.mail import draft, items
from rig.network import Network
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, run, say, until, within


def test():
    a, b = Network(2, 48, program=release("0.4") if "--old" in sys.argv else PROGRAM).offices
    id = draft(a, [b], "See the survey.", [os.urandom(300_000)])
    tabs = [browser(a), browser(a)]
    for tab in tabs:
        tab("page.click('#tabs a[href=\"#drafts\"]')")
        tab("page.getByText('See the survey.').locator('visible=true').first().click()")
        tab("page.locator('#attached li').waitFor()")
    tabs[0]("page.fill('#subject', 'Other')" if CONTROL else "page.click('#attached button')")
    until(lambda: a.get(f"/v1/mail/{id}")["version"]["editor"] != "e", 10, "tab 1 did not save")
    tabs[1]("page.fill('#text', 'See the survey, please.')")
    until(lambda: len(items(a, "drafts")) == 2, 10, "no second version")
    say(
        "tab 2 shows:",
        tabs[1]("page.locator('#attached').innerText()"),
        tabs[1]("page.locator('#draft-state').innerText()"),
    )
    tabs[1]("page.click('#send')")
    if not within(lambda: len(b.inbox()) == 2, 10):
        say(tabs[1]("page.locator('body').innerText()"))
        return f"tab 2's version has lost its file: {[[f['whole'] for f in it['files']] for it in items(a, 'drafts')]}"


run(test)
