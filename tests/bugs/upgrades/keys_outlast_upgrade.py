"""A scoped token sends a message, a batch and a bulletin under keys with version 0.4, and repeats them after the
upgrade. That version filed keys by the token's id, and this one does by its name.

--control: this version takes the first tries too.
"""

from rig.network import Network
from rig.program import PROGRAM, must, release
from rig.verdict import CONTROL, run


def test():
    maker = PROGRAM if CONTROL else release("0.4")
    a, b = Network(offices=2, program=maker).offices
    token = must("token", "create", "--dir", a.dir, "clerk", "--can", "send", program=maker)
    form = b'--e\r\nContent-Disposition: form-data; name="m"\r\n\r\nx\r\n' * 2 + b"--e--\r\n"

    def send_all():
        def post(path, body, **headers):
            return a.json("POST", f"/v1/{path}", body, token=token, Idempotency_Key=path, **headers)

        batch = post(f"batch?to={b}", form, Content_Type="multipart/form-data; boundary=e")["messages"]
        return [it["id"] for it in (post(f"messages?to={b}", b"x"), post("bulletins", b"x"), *batch)]

    first = send_all()
    a.restart()
    if (again := send_all()) != first:
        return f"{first} were sent again as {again}"


run(test)
