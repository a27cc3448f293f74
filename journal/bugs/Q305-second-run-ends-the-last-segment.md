# Q305: A second `run` destroys the first one's last segment

Status: fixed
Found by: an independent tester, a model.

## How it showed

A user repeated `run` until it was no longer refused. It took the air between the first run's last block and its last deadline, and 73,000 outcomes were never reported.

## Cause

The air counted as free once the towers had finished. Hosts drop what is unsealed when the next run comes.

## Fix

A host says that its run is on air until it has sealed the last segment. Its word counts until a second after the last deadline, by the towers' time, and so does a supervisor's word of a fault.
While some host cannot be heard, a new run waits for that moment.

To hold the air until then in any case would be simpler. But `run` ends as soon as all reports are in, so the same user's next `run` would be refused, for as long as `deadline_ms`.

## Cost

Beside a dead host, the next run can wait up to `deadline_ms` and a second.

## Tests

`tests/cases`, case Q305, and `AirHolder.IsARunPastItsLastBlockWhileAHostStillPlaysIt`.
