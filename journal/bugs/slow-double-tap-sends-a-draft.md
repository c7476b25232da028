# A slow double tap sent a draft

**Found by.** An independent tester (a model).

**How it showed.** Two taps 560 ms apart, on a draft's row that lay where Send then appeared, sent it.

**Cause.** The guard in `dom.js` gave a finger the 500 ms of a mouse, whose slower double clicks the system counts for us.

**Fix.** A finger gets 1.5 s. It is still a timer: a later tap counts as meant. With no limit, every Send that happens to lie under its row would need two taps.

**Cost.** A meant tap within that time, on what has just replaced the last one's control, is ignored.

**Test.** `tests/browser/delays.test.js`: "a slow double tap on a draft does not send it". It also checks that a tap after 2 s sends.
