# One floor for all hosts

On an array that was too slow for a while, the hosts' floors made a queue of seconds, and the hosts furthest behind starved in it.
So all floors now rest together to tell a queue from a path, and hosts pass their shares on.
