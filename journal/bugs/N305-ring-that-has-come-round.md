# N305: A joined ring of captures that has come round loses the outage at its end

Status: fixed
Found by: an independent tester, a model, at 673c98f4.

- Showed: Of three pieces from `tcpdump -C -W 3`, the first by name was the newest. The walk's last 20 s had no probe, and `fit --joined` counted 0 lost of about 1,950.
- Cause: The time of listening ran from the first frame that was read to the last.
- Fix: It runs from the earliest frame to the latest, since 62d5c37a. The bug was found while that was being written.
- Cost: None.
- Test: `Recordings.ShowAnOutageAtTheEndOfARingThatHasComeRound`.
