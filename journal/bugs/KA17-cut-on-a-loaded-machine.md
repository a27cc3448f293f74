# KA17: On a loaded machine, a plain cut was `in_doubt`

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: On a loaded machine, a plain cut of 4 s was `in_doubt`. 0.5.0 called it `cut_off`.
- Sources: journal/release-0.6.md.
- Tried: Not traced.
- Fix (not tried): Repeat `absences.toml` under load on both releases, and find the witness that is missing.
- It was not reproduced for this page.
