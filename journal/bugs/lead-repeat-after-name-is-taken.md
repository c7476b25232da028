# A repeat got 409 once another office had taken its recipient's name

**Found by.** A lead of an independent tester (a model), from reading the code. The test below confirmed it, and failed before the fix.

**How it showed.** The same request under the same key was told to "give other content a key of its own", which would have sent it to the wrong office.

**Cause.** The key's first use was looked up only for a name that meant nobody.

**Fix.** It is looked up for each keyed send. If it was under the same name, the request means the same office.

**Test.** `a_repeat_gets_its_id_though_another_office_has_taken_its_recipients_name`.

**Cost.** One more lookup for each keyed message. It was not timed.
