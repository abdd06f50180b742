# Resident boots, and fingerprints first

After a restart of 120 hosts the median desktop waited 63 s, though 97% of the bytes were local when they were read. Hosts sent each other 2 bytes for every 3 that guests read, which took the links that mirrored writes need.
