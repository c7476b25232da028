"""A batch "has one key for all of it", and is accepted all or none. A repeat gives "the same id and no second message"
(docs/api.md). One of a batch's three messages is collected, and the others stay in the inbox. The laptop runs for 27
hours, and its program then repeats the request. `clients/bulletin_repeat_doubles.py` holds the same for a bulletin.

--control: it runs for 20 hours.
"""

import json

from rig.times import HOUR, World
from rig.verdict import CONTROL, need, run, until


def test():
    net = World(offices=2)
    laptop, hq = net.offices
    hq.greet(laptop)
    part = b'--edge\r\nContent-Disposition: form-data; name="m"\r\n\r\norder %d\r\n'
    form = b"".join(part % number for number in range(3)) + b"--edge--\r\n"

    def post():
        kind = "multipart/form-data; boundary=edge"
        status, answer = laptop.call("POST", f"/v1/batch?to={hq}", form, Content_Type=kind, Idempotency_Key="orders")
        return status == 202 and [message["id"] for message in json.loads(answer)["messages"]]

    ids = need(post(), "the batch was refused")
    laptop.await_state(ids[-1], "delivered")
    hq.collect(ids[0])
    laptop.await_state(ids[0], "collected")
    net.run_on(laptop, (20 if CONTROL else 27) * HOUR)
    laptop.ready()
    again = until(post, 30, "the repeat was refused")
    if again != ids:
        laptop.await_state(again[0], "delivered")
        bodies = [body for _, body in hq.take(3, 20)]
        return f"the repeat kept {len(set(ids) & set(again))} of 3 ids, and the inbox has {bodies}"


run(test)
