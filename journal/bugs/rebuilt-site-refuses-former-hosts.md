# rebuilt-site-refuses-former-hosts

**Found** by a model, as tester newsite. `init --recover` no longer takes the old hosts for gone if their daemons still ran. Each of them is refused by `join` until it has been forgotten.

**Cause,** in an earlier fix. A recovery had just begun to keep the hosts that leave in order. Under a new authority they can't come back.

**Fix.** `init --recover` enters them as forgotten.

**Test.** The script `rebuilt-site-refuses-former-hosts`.

**Cost.** None.
