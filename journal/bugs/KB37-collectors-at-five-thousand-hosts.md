# KB37: At 5,000 hosts, a collector and the operator would each need several cores

Status: open, with no case
Found by: a model's reading of the journal, the manual and the code at e09af1e2. It has not been reproduced since.

The figures are extrapolated: 1.5 and 1.8 cores at e09af1e2, and 1.9 and 3.1 with [previews](../decisions/previews.md). Since [N103](N103-a-preview-on-one-collector.md) each preview is sent twice. The aim is half a core.
