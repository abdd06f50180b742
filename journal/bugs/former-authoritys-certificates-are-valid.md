# former-authoritys-certificates-are-valid

**Found** by a model, as tester admin. After a site has got a new authority by the manual's steps, `ca list` still calls all certificates of the old one valid, the stolen ones too.

**Cause,** at 3bd29fad. The array's records of certificates name no authority.

**Fix.** `init --recover` notes the records that it finds before it makes its authority, and removes them once the recovery has succeeded. Removing them sooner would harm a cluster that turns out to be alive.

**Test.** The script `former-authoritys-certificates-are-valid`.

**Cost.** None.
