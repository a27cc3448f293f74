# KB26: Handshakes can still starve phones

Status: open, with no case
Found by: a model's reading of the journal, the manual and the code at e09af1e2. It has not been reproduced since.

One run missed 2.1% of its outcomes, untraced. Vanished towers set off the whole search, and a refused `run` keeps its handshakes' priority. [The earlier attempts](../decisions/handshakes.md) have a page. A limit on concurrent dials was not tried.
