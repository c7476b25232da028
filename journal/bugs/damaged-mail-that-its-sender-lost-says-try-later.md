# Damaged mail that its sender has lost still says "try later"

**Fixed in 0.8**, as [Answers that claim too much](../answers-that-claim-too-much.md) tells. This page is as it stood before. Found by an independent tester (a model) in 0.7.0, with a check of clients' requests.

**Promise.** "`damaged` means that it is being fetched again" (docs/api.md).

**Trigger.** Two faults. A message in the inbox goes bad beyond its parity, and its sender is restored from a backup that is older than the message.

**How it shows.** Every copy is gone, which the fault model admits. But a read still gives 500 with "It is being fetched again from its sender, so try later. To collect it now would lose it", though the two offices are in touch. It said so for 150 s, until the run ended. The guide's reader holds that sender's channel meanwhile.

**Cause.** Not traced in the code. The recipient seems never to learn that the sender has no such message.

**What to do.** Ask the sender, and collect the message to give it up.

**Test.** `damage/damaged_mail_that_its_sender_lost_says_try_later.py`
