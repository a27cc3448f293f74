# Z2507: The names of segments are taken for times

Status: fixed
Found by: [a model's test](../checks/files-plans-and-outputs.md) of 4a7bba9e.

- Showed: The output of `du -b *.m4s` was refused, since "column 2 steps by 6e+04 ms".
- Cause: `seg1.m4s` read as one minute and four seconds, and `seg1.mp4` likewise.
- Fix: A time has no file extension. The name's number then shows a listing that is out of order.
  That refusal had also hidden the output of `du -k`, whose sizes are kB. So a column of names now counts among the words that have tiny sizes refused.
- Test: Case Z2507.
