# KC5: A collector's scrub may delay its acknowledgements

Status: open, with no case
Found by: a model's reading of the journal, the manual and the code at e09af1e2. It has not been reproduced since.

Every 5 s it reads 1,024 reports on the worker that commits. Acknowledgements of 300 to 420 ms were seen at one phase of 5 s, but the scrub has not been timed.
