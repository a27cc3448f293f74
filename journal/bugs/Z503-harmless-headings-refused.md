# Z503: Harmless headings and coarse times are refused

Status: open
Found by: a model's test of 084e8ae8. The fixes of Y3, Y4 and Y21 caused it.

## How it shows

Seats are refused under `SINR (dB) - 800 MHz` or `SINR (dB, -20 to 30)`, beside `Location provider`, `Price band` or `Neighbour PCI`, and if one PCI is written as 101 and 101.0.
A trace is refused if its times are to the minute and cross midnight, since they "may mark lost packets". 0.7.0 read them all.

## Why it is open

No fix has been tried. The refusals give no wrong answer, where the bugs that they cure did.

## Test

Case Z503 has the seats, and is expected to fail.
