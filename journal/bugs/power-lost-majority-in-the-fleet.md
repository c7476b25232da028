# An office that has lost its majority shows no trouble in the fleet view for 50 minutes

**Found by.** An independent tester (a model).

**How it shows.** We killed two members of three, in each of the three ways. The one that was left sent no further report, so the view kept
the last sound one, with its age.

**Why we left it.** That is how any office looks that has lost its power: the view gives the time of its last contact, and `silent` after 50
minutes. A member that is cut off cannot tell whether the others are dead or serve without it. If it reported trouble, that would overwrite
the true report of a serving majority, and be a wrong answer where silence is only a late one. Its own status and `/healthz` say at once that
it does not serve.
