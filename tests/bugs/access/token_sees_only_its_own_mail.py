"""Two tokens send on one channel, and so does the office's own. One must neither see nor cancel the others' mail, by
any route of the API or the page, whether that mail waits, lies in the history, or was accepted by 0.5.
"""

import json

from rig.network import Network
from rig.program import PROGRAM, must, release
from rig.verdict import need, run, until

LETTER, SCOPE = "ab" * 16, ("--can", "send", "--channel", "default")


def sent_on_page(client, query=""):
    def listing():
        found = client.get(f"/v1/mail?folder=sent{query}")
        return found and not found["indexing"] and found

    return [item["id"] for item in until(listing, 60, "the page lists nothing")["items"]]


def listed(client, query=""):
    return [message["id"] for message in client.json("GET", f"/v1/messages?{query}")["messages"]]


def routes(ids, bulletins):
    for id in ids:
        yield from [("GET", f"/v1/messages/{id}"), ("GET", f"/v1/messages?after={id}")]
        yield from [("DELETE", f"/v1/messages/{id}"), ("DELETE", f"/v1/messages/{id}?erase_spare=true")]
    for id in [*ids, LETTER]:
        yield from [("GET", f"/v1/mail/{id}"), ("POST", f"/v1/mail/{id}/cancel")]
    for id in bulletins:
        yield from [("GET", f"/v1/bulletins/{id}"), ("DELETE", f"/v1/bulletins/{id}")]


def test():
    net = Network(offices=3, program=release("0.5"))
    a, b, c = net.offices
    net.ready()
    b.stop()
    payroll, nosy = (a.scoped(name, *SCOPE, program=release("0.5")) for name in ("payroll", "nosy"))
    old, own_old = payroll.send(b, b"", "&subject=salaries"), nosy.send(b, b"")
    net.down()
    for node in [a, c, *net.relays]:
        node.launch(PROGRAM)
    until(a.serves, 60, "the office did not start")

    settled = payroll.batch(c, [({}, b"")] * 300)
    need(len(c.take(300, 120)) == 300, "the mail that is to settle did not arrive")
    a.await_collected(settled)
    c.stop()
    waiting, offices, own = payroll.send(b, b"", "&subject=salaries"), a.send(b, b""), nosy.send(b, b"")
    bulletins = [payroll.json("POST", "/v1/bulletins", b"", **key)["id"] for key in ({}, {"Idempotency_Key": "k"})]
    payroll.draft(b, LETTER, "salaries")
    payroll.json("POST", f"/v1/mail/{LETTER}/send", {"editor": "e", "count": 1})
    a.restart()
    before = {id: a.state(id) for id in listed(a)}
    need(len(before) == 310 and LETTER in sent_on_page(a), "the office's own token does not see all")

    for method, path in routes([old, settled[150], waiting, offices], bulletins):
        if (status := nosy.call(method, path)[0]) != 404:
            return f"another token's mail gives {status} to {method} {path}"
    views = listed(nosy), listed(nosy, "order=newest")[::-1], listed(nosy, f"to={b}"), sent_on_page(nosy)[::-1]
    if any(view != [own_old, own] for view in views) or listed(nosy, f"after={own_old}&limit=1") != [own]:
        return f"a token's lists are not its own two messages: {[len(view) for view in views]}"
    if (
        listed(nosy, "state=collected")
        or sent_on_page(nosy, "&search=salaries")
        or sent_on_page(nosy, f"&search={b}")[2:]
    ):
        return "a filter or a search finds another token's mail"
    made_up = f"b-{own.split('-')[2]}-{a.message(offices)['cursor']}-999"
    status, answer = nosy.call("DELETE", f"/v1/bulletins/{made_up}")
    if status == 200 and any(it["id"] != own for it in json.loads(answer)["recipients"]):
        return "a made-up bulletin shows another token's mail"
    if nosy.call("GET", "/v1/audit")[0] != 403:
        return "a token that only sends gets the audit"
    if any(a.state(id) != state for id, state in before.items() if id != own):
        return "a token has cancelled another's mail"

    if len(listed(payroll)) != 307 or payroll.state(old) != "waiting":
        return "a token does not see all its own mail"
    must("token", "revoke", "--dir", a.dir, "payroll")
    successor = a.scoped("payroll", *SCOPE)
    if successor.state(settled[150]) != "collected" or LETTER not in sent_on_page(successor):
        return "a new token does not see the mail of its name"
    successor.json("DELETE", f"/v1/bulletins/{bulletins[0]}")
    successor.json("DELETE", f"/v1/messages/{waiting}")


run(test)
