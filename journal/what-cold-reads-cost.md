# What cold reads cost

**The target for `cold` was 0.85 of 0.4.0, with a floor that was put at 0.65.** The floor is higher. A boot is a chain of about 1,250 misses, each known only when the one before has come, and the array's queue hardly matters.

Model figures are from 20b9247e with switches. *Real* is the row `cold`, on a machine that others kept busy, with the variants running side by side.
