"""Two groups' names differ only in an accent. The page offers each apart, and lists the offices of the one that is
chosen. The letter must go to just those. --control: the names differ in more.
"""

from rig.browser import browser
from rig.connectors import keys_of
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run, say, until


def test():
    net = Network(5, 48)
    net.ready()
    (hq, *others), sheet = net.offices, net.home / "offices.csv"
    keys, groups = keys_of(hq), 2 * ["Pará"] + 2 * ["Peru" if CONTROL else "PARA"]
    rows = [f"{office},{keys[office.name]},{group}\n" for office, group in zip(others, groups, strict=True)]
    sheet.write_text("name,key,groups\n" + "".join(rows))
    say(must("delegate", "import", "--dir", net.keys / "delegate", "--office", hq.dir, sheet))
    until(lambda: sum(bool(it["groups"]) for it in hq.get("/v1/offices")["offices"]) == 4, 60, "no groups")

    do = browser(hq)
    do("page.click('#write')")
    do("page.fill('#to', 'para')")
    do("page.getByRole('option', {name: /group Pará/}).click()")
    do("page.fill('#text', 'The route of the convoy.')")
    shown = do("page.textContent('#chosen')")
    do("page.click('#send')")
    do("page.getByText('Your message is stored').waitFor()")
    say(shown, "|", do("page.innerText('#notices')"))
    listed = need([office.name for office in others if office.name in shown], "the form lists nobody")
    for message in hq.get("/v1/messages")["messages"]:
        hq.await_state(message["id"], "delivered")
    if (reached := [office.name for office in others if office.inbox()]) != listed:
        return f"the form listed {listed}, and the letter reached {reached}"


run(test)
