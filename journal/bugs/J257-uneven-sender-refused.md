# J257: An uneven sender's sound file is refused

Status: fixed
Found by: generated files, whose generators a model wrote.

## How it showed

A file with every row is refused if some frames have no packet, or if an uneven sender stalls. That was 8 of 400
generated files of uneven senders, and 127 of 400 with a stall of 3 s (192 at 96c9162). 0.4.0 read them, as it checked
no times. The offered `where` reads them rightly, and the offered `skips` would invent losses.

## Cause

A frame without packets leaves the same gap as one that was lost.

## Fix

The refusal is the right answer, and the case now demands it. Take a sound file with a frame that has no packet. Give that frame
two packets, and lose their rows. The file is the same, byte for byte, and so are its keys to within their rounding. A reader that
passes the first passes the second, and reads its loss too low. A stall is alike.

So the refusal names both readings, and each key gives its value. A wider allowance for pauses was tried for J240, and hid outages.
Beside sequence numbers the file does tell, and is read: see M101.

## Cost

The user must add `where`.

## Test

`tests/cases`, case J257.
