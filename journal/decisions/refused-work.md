# The work that CI refused

After release 0.4.0 (611951c) came features and speed work, which CI refused for a race in a test ([R12](../bugs/R12-racing-collector-tests.md)).
Its own commits were not kept. Its last state is the commit a9fce7b, and 5616665 puts the tree back.

Only its bug fixes were taken over, each anew and with a test. Their files in `bugs/` have IDs that begin with J, like the
bugs that we found ourselves.
