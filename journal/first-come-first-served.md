# First come, first served

In `login`, 533 desktops write more than the array takes. Hosts shared their room equally, so all desktops ended late together.
Now guests that are starting write in the order of their coming, and hosts share the array by how long ago their first guests came.
The model's slowest 1% wait 26.7 s, where they waited 38.9. The oldest unlogged write is 22 s old, and not 27.5.
