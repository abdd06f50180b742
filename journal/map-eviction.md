# Which maps to forget

`one-pool` reads 75% of all hosts' memory through one host and then through another, and should hit 95%. It hit 94.1 to
94.5% in four runs (6b3a7dd, bb62f0c).

The first suspects were capacity, since copies, maps and overheads leave only about 80% of memory for kept blocks, and
blocks lost while being passed between full hosts. The hosts' gauges cleared both: after the first pass they kept
6,420 MiB of the 6,430 that had been read. The blocks were there, and nobody knew their fingerprints. Each of the two
reading hosts had filled its map memory with pages borrowed from other homes, and had pushed out the pages that it was
itself the home of, which exist nowhere else.

Now a host's own pages and its borrowed ones are evicted from separate queues, and each kind is sure of half (f68adbf).
The same scenario hit 99.99%. A larger share of memory for maps would only have moved the size at which this happens.
