# The staff page

Staff have no terminal. The page that they use shows text and names chosen by other offices, one of which may be stolen,
and it holds a token that opens all of the office's mail. So the question was how to make sure that nothing a sender
writes can run.

## How it is built

| option | why or why not |
| --- | --- |
| A framework and a bundler | The binary must build with only Rust and a C compiler, so the bundle would be committed, and nobody would read it. Not built. |
| Pages rendered by the office | Forms cannot send a bearer token, so it would need cookies. Cookies ignore the port, and would go to every other program on 127.0.0.1. Not built. |
| **Plain modules over the public API** | No dependency and no build step, and the page can do nothing that a script with the token cannot. JSDoc types get `tsc --strict` without compiling. |

## Three guards

1. One function makes elements, and it appends strings as text nodes. The linter refuses `innerHTML` and its kin.
2. The content policy allows only the page's own files, and requires Trusted Types while allowing no policy. The browser
   test checks that inserting markup throws, even from the page's own context.
3. A file is never opened, only saved, and never under its sender's type. A blob URL shares the page's origin, so an
   image preview opened in a tab would have run an SVG's script beside the token. That is why pictures are not previewed.

The token comes in the link's fragment, which no request carries. It moves to `sessionStorage`: `localStorage` would
outlive the tab on a shared computer, and memory alone would lose it on a reload. Spell checking is off, since some
browsers send the text away for it.

## What the screenshots changed

- The cap was a red line. The planner uses the whole cap, so the worst coalition's bar touched the line on every
  message (30 of 30 with 48 relays), and every safe message looked like an alarm. The line is now green, and the caption
  says that even that coalition learns nothing.
- The banner was the planner's own sentence, after "your messages are kept". That was jargon, and on a full disk it was
  false. Each cause now has its own words, with the planner's sentence below for a technician.
- At 360 pixels, dates broke across lines.

The page polls every 2 seconds while it is visible, and sooner after an action. Long polls would need one for the inbox and
one for each unsettled message, and a browser allows six connections to a host.

How it became a mail program is in [mail.md](mail.md) and [search.md](search.md).

## A click that was lost

On a busy machine one browser test clicked a row of Sent, and nothing opened. The likely cause is that the list was drawn afresh between press and release, as the
bulletin's deliveries came in. Nothing is now redrawn under a pointer that is down. The failure came once, and no test aims at it.
