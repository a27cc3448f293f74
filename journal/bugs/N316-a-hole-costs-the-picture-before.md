# N316: A lost datagram costs the whole picture before it

Status: fixed

Found by: an independent tester, a model.

**How it showed.** One rendition lost the datagram in which a key frame began, and two seconds were in no rendition. After de27dab2 the second before the loss
still lacked a picture.

**Cause.** The pacer skipped what had waited for that rendition, which de27dab2 mended. And the demuxer dropped the open picture at a hole, even if that had
ended.

**Fix.** That of [N608](N608-a-cut-picture-goes-as-whole.md): a picture whose last packet has stuffing has ended, and is kept.

**Cost.** See there.

**Test.** `OtherMuxerWithAHole.KeepsAPictureThatEndedBeforeIt` in tests/live/send/other_muxers_test.cpp.
