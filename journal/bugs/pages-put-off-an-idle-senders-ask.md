# Each page of an audit put off an idle sender's next ask

**Fixed.** The builder saw it, and an independent tester (a model) judged it a fault.

**How it showed.** With uncollected mail on 2,000 channels, a recipient that lost its disk got its mail again only after a long pause, or with the sender's next letter. The script below took 69 s, and now takes 7.

**Cause.** The pages of one audit were meant to count as one ask. But the ask was counted after the offer had been made, which clears the mark that a page had just been turned. So seven pages doubled the pause seven times.

**Fix.** The ask is counted first. An idle sender so makes as many rounds before it goes quiet as one with a single page does.

**Tests.** `an_idle_sender_with_many_pages_of_channels_soon_learns_of_its_recipients_loss`, and `rollbacks/channel_limit_hides_loss.py` without the letter that had been added to it.
