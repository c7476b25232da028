# Different letters of one script had one spelling

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** Mail for `Τομέας Θ` went to `Τομέας Σ`. So with پ and ث, and パ and ハ.

**Cause.** Each letter went by its look-alike in Unicode's list, with marks dropped. That list is made to refuse too much, and we used it to find an
office.

**Fix.** Outside Latin, a letter is folded only if it looks like one Latin letter in both its cases. Three Arabic letters take their Persian and Urdu
forms. Enrolment still refuses look-alikes.

**Test.** `a_letter_never_finds_an_office_that_has_another_of_its_script`, over five alphabets.

**Cost.** Some names that mix scripts now get a suggestion where they got an office.
