# An office's site could not be changed once it had signed a card

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The import said "1 changed" and "Published". The office kept its old site, and got that site's bulletins.

**Cause.** An office copied the site from its own last card, and the roster preferred the card.

**Fix.** The site is always the delegate's word. That also keeps a stolen office from joining another site's bulletins.

**Test.** `an_offices_site_is_the_delegates_word_whatever_its_card_says`.

**Cost.** An office whose sheet was changed in vain moves to that site with the upgrade.
