# Slow and distant routers

## Problem

Three metros ran behind an entry on shared VMs, at their peak (commit 0d35f1d9, 90,000 streams). 269 unkeyed and 662 keyed streams were unclean, and 412 of the keyed ones got 503 at the entry's timeout.
Nearly all of those belonged to a metro in which one machine had lost 50 to 75% of its CPU time, for tens of seconds.
There 80% of the calls were as quick as elsewhere, and the rest took three to six times as long. So they waited for one slow owner, and not for their journal or their voters.
