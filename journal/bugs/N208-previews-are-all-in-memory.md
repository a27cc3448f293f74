# N208: `report` holds every stored preview in memory

Status: open, with no case
Found by: an independent tester, a model, at 673c98f4.

Two hosts with 200,000 phones stood still for 0.9 s in every 2 s, so their previews were stored. `report` took 79 MB for 30 segments and 251 MB for 120. Without stand-ins it took 44 and 50.

Previews are marks, and each of up to 12 readers unpacks all marks at its start. They should be read by segment, as batches are. That was not tried.
