# KB35: A brief pause in the head start leaves a cohort in doubt

Status: open, with no case
Found by: a model's reading of e09af1e2.

Up to 64 outcomes of each receiver are `in_doubt` if a pause ends before their turn. The cohort could be played again once the pause is proven, as one is that lost its core. It was not tried.
