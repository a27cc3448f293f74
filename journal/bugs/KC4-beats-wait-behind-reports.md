# KC4: Beats wait behind reports, so a collector that catches up can take sound hosts for lost

Status: open, with no case
Found by: a model's reading of the journal, the manual and the code at e09af1e2. It has not been reproduced since.

They share a link with deliveries of up to 1 MiB, and 750 ms of silence means a lost host. It would take an empty collector late in a large run, on slow links. Smaller deliveries were not tried.
