# N306: Captures of one walk cannot be joined if the sender started again between them

Status: fixed
Found by: an independent tester, a model, at 673c98f4.

- Showed: With `joined`, two captures of two starts of `probe send` were refused as holding two probes. e09af1e2 read them.
- Cause: Joined captures are read as one, so that the outages between them show. That has one probe, or one SSRC.
- Fix: A piece joins those that heard the same start of the sender, wherever they are listed. The starts then follow each other, as records do.
- Cost: Each later piece is parsed twice. No number shows what was lost between two starts, so that time is left out, with a note. One file with two starts is still refused.
- Test: `Recordings.JoinCapturesBetweenWhichTheSenderStartedAgain`.
