# Q816: Four refusals name a false cause

Status: open
Found by: an independent tester, a model.

- Fixed: `fit` reads RTP under the VLAN tag 0x9100. It names two streams by their addresses, with a filter for each. `Recordings.FindAProbeInACaptureOfAnyUsualLink`
  and `Recordings.NeverMergeOrMixStreams` show both. `send` now takes a stream whose first program is radio.
- Open: `send` says of a scrambled stream that it "must be video in MPEG-TS". It is rightly refused, and no attempt has been made on the message.
  The case is in tests/cases/live/test_inputs.py.
