# N210: A run that was stopped in its last block was `kept`, from previews

Status: fixed
Found by: an independent tester, a model, at 673c98f4.

Two segments of 10 s had a deadline of 1 s, and `stop` came 7 s before the last block's end. `run` said `kept`, with every outcome.

With a head start, phones play a block before its air time ends, and their host previews it at once. The stop ended the host's beats, so the collectors stored that preview.

A preview now says nothing of a block that was still on air at a tower's mark of the stop. Having the host withdraw it would leave out a host that had died just before the stop.

It costs a stopped run the last previews of a lost host. Such a run is `incomplete` anyway. `PreviewsTest.NoneCompletesABlockThatAStopCutShort` shows it.
