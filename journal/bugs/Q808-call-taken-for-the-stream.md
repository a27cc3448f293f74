# Q808: A dead seat's capture is read as a good one, if it holds other RTP

Status: fixed
Found by: an independent tester, a model.

## How it showed

A seat heard none of a probe while its laptop was on a call. It was read as losing the call's 2.2%.

## Cause

Each file fell back on any steady RTP, and nothing compared the files.

## Fix

A stream is known by its sender, address, port and SSRC, and a note says which each file gave. Files of one trace must all have probes, or all have RTP
from one sender to one port and group. A capture with no stream is a seat with no signal, as such a record is, so the refusal's command leaves a file that can be used.

## Cost

RTP and probes can no longer be spots of one group. If every seat was dead and on the same call, only the note shows it.

## Test

`Recordings.NeverMergeOrMixStreams`.
