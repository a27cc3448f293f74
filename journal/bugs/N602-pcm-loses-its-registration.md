# N602: The PCM sound of a camera or a Blu-ray cannot be played

Status: fixed

Found by: an independent tester, a model.

**How it showed.** FFmpeg found 667 packets of sound in the input, and none in the output. Nothing warned of it.

**Cause.** A private stream type means what its program's registration says, and that was not passed on. Such input was refused before de27dab2.

**Fix.** A track of a private type carries its program's registration, and the receiver writes that into its PMT.

**Cost.** Five bytes a segment for each such track. Older receivers ignore them.

**Test.** `TransportStream.KeepsTheRegistrationOfAPrivateTrack`.
