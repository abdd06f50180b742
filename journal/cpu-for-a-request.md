# The CPU for a request

0.4.0 took 252 µs for a request in `login`, against 0.3.0's 197. The further CPU was [polling](polling.md), which gains nothing while requests take milliseconds.
So no thread polls while the host's requests take over 0.5 ms on average.
