# Mail that had been collected kept the outbox full for minutes

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A recipient collected 100 channels' mail just as its link dropped. With both online again and the inbox empty, sends got 507 for four minutes.

**Cause.** A receipt is sent once, and a sender asks after uncollected mail ever more rarely, up to every ten minutes. An accepted send made it ask. Since
[spares stay](known-4-spares-give-way.md), that send was refused, and the office never heard of it.

**Fix.** The office hears of each refusal, at every member. It asks that recipient again, or all of them, once a minute, if the whole outbox, a token's part or the disk is full.

**Test.** `a_sender_that_refuses_mail_asks_whether_its_spares_have_been_collected` in the simulator. The tester's script takes nine minutes.

**Cost.** The first such send is still refused. While sends are being refused, recipients with uncollected mail are asked several times a minute.

**Tried on paper.** Having the recipient repeat its receipts after its own outage misses those that the sender's outage lost.
