# Browser tests that failed by chance

CI refused a commit for "a double click on a draft does not press what opens beneath the pointer", with "the draft was sent".
The draft really was sent, and the page was right to send it. No change to the page came of this.

## The cause

The test clicks a row, waits for the form, and clicks again with `clickCount: 2`. Playwright's driver for Firefox drops that
number. Firefox counts clicks itself, and forgets one after 640 ms. When the form took longer to load, the page got two single
clicks, and the second was a plain press of Send.

With 200 ms added to each request and each answer, the old test failed at once in Firefox, with CI's message, and passed in Chromium.
The new one sets the event's count in Firefox. It passes with up to 800 ms added. With the page's guard cut out, it fails in both
browsers, as do the double click on Remove and Chromium's three double taps.

The first guess was a guard in the page that goes by the clock. The guard does use time, but that of the input events, which a slow
page does not stretch.

## The search for more

Plain loops are too slow, at 7 minutes a run. So all the tests were read beside the page's code, and run in a copy with probes:

| probe | what it brings out | found |
| --- | --- | --- |
| Random delays of up to 700 ms in the proxy | Answers out of order, and pages that load slowly | The unstyled page, and the 512 proofs |
| Random delays of up to 500 ms in encryption | A reload that beats the stored copy | One test, probably |
| Random pauses of up to 3 s before the driver's steps | Tests that need to be quick | Nothing |
| The page's double click stretched to 50 s | Tests that need to be slow | Nothing |
| The page moved between press and release | A click that a banner makes miss | It misses |
| Chromium's CPU slowed 6 and 10 times | Slow scripts | Nothing |

| kind | evidence | fix |
| --- | --- | --- |
| Until its style comes, a page is not painted and takes no keys, but the driver calls the token's field visible. Every sign-in after a sign-out could hang, and two checks for a locked page could give either answer. | Failed twice under delays | Wait for the page's own `data-screen`. |
| A reload came before the page had encrypted its last change. | Failed once under delays, with this cause inferred | Wait until no encryption is under way. The test starts none, so a missing one still fails. |
| A "full" disk had room, if an earlier letter's receipt came late. | Forced: 204 where 507 was due | Use an office that has had no mail, in two tests. |
| A banner comes or goes between press and release. Firefox takes a round trip between the two. | Forced | The tests capture the pointer. |
| One wait covered 512 proofs in a row: 16 to 19 s of its 60, at a load of 300. | Failed twice under delays | That wait is five times as long. |
| Undo was pressed on a notice that the office's answer replaces. | Read | Wait for the final notice. |
| A touch ended only after the page had answered its start, which can make a long press. | Read | Send both together. |
| Sign-out waits 3 s for the office, and a test needed its request to arrive. | Read | That test stops the page's timers. |
| A free port of 127.0.0.1 lay unclaimed for seconds, beside tests that ask for such ports. | Read | A loopback host of its own. |
| An earlier test's letter could arrive after the inbox was emptied, and a cancel after its recipient was back. | Read | Wait for each. |
| Tokens were counted while one was on its way, and a picture was compared with another part's plan. | Read | Count between requests, and take the text's plan. |

One test could not fail. "A file is saved though the office takes long" delayed requests by their `Range`, which the proxy's rules
never saw. They now do, and the test asserts that it has delayed one.

After the fixes, all tests passed twice in Firefox and once in Chromium with no probe, at loads of 170 to 500.

## The outside check and the clients

Nothing failed, and nothing was changed. The bound nearest to its measure is the 60 s for a wait with nothing in its way. The longest
of a run lay between 2 and 34 s in 49 runs. It rose with the machine's load, which was 100 to 500 on 32 cores.

## A second reading

A reviewer (a model) who wrote none of these changes read them all, and cut guards out of the page in Chromium.

- **Two tests had become looser.** An open draft had one refresh to hear of a dropped file or a new name, and then had a minute. A page that looks at every 14th refresh passed both.
  They have one refresh again, after waits for the office and for earlier refreshes. That page fails both, and the real one passed them three times in each browser.
- **The tests of a locked page, a sign-out and another program on the port are as strict.** All five fail without their guards. So do four of the five reloads in `interruptions`, when nothing is stored. The fifth did not run, as an earlier failure had left its office down.
- **Three things are looser, and were left.** The 512 proofs have 300 s, which still catches a hang. No test reloads during an encryption. No test lets a banner move a pressed control.
  Users can meet the last two. They lose their last change if the office is also out of reach, or must click again.
