# Where the time goes

## The question

Five million of Kestrel Arena's phones are to run on 240 rented cores. How far is a rehearsal of that size from what those cores
could do, and what takes the rest: computing, a tail of slow hosts, or waiting?

One machine cannot tell. It holds a fifth of that crowd, its hosts share one processor and one neighbour, and its feed and reports never cross a network.
So this takes the target's own size: 48 hosts of 5 cores, and 9 machines for the operator and the back end.

We expect the hosts to be computing, with a tail that the slowest processor sets, and the crowd to be refused.
