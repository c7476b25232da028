# The webhook recipe removed all mail when its address was wrong

**Found by.** An independent tester (a model), on real processes.

**How it showed.** `URL` said `http://` for a port that speaks TLS. All 20 forms were rejected at once, and their sender keeps no copy of rejected mail.

**Cause.** The recipe took 400, 413 and 415 for the message's fault. Servers and proxies give them too.

**Fix.** Only 422 rejects. The tester suggested keeping 413 and 415, but a proxy's default limit of size gives the first, and a wrong path the second. An operator can mend both.

**Test.** `wrong_address_rejects_all_mail`, and the sweep `recipes_keep_mail_through_refusals`.

**Cost.** A message that a webhook refuses with 400 holds up its sender's channel until a person discards it. A wrong address that answers 2xx or 422 cannot be told from the right one.
