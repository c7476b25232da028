# `recv` exited 1 at a second damaged message

**Found by.** An independent tester (a model), on the first fixes after 0.4.0.

**How it showed.** Two messages were damaged while their sender was off. `recv` gave nothing, though a sound message from another office
waited behind them.

**Cause.** It had ten seconds of patience for all damage, and the office's own wait for the next message used them up.

**Fix.** The first error about each message is always passed over, since the office then lists it as damaged.

**Test.** `tests/bugs/receiving/recv_exits_1_on_two_damaged.py`.

**Cost.** Ten seconds for each message whose damage is newly found.
