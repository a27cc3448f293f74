# N602: The PCM sound of a camera or a Blu-ray cannot be played

Status: open, with no case

Found by: an independent tester, a model.

**How it showed.** FFmpeg found 667 packets of sound in the input, and none in the output. Nothing warned of it.

**Cause.** A private stream type means what its program's registration says, and that was not passed on. Such input was refused before de27dab2.

**Fix.** None has passed its tests yet.
