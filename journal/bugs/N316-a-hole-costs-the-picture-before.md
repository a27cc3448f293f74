# N316: A lost datagram costs the whole picture before it

Status: open, with no case

Found by: an independent tester, a model.

**How it showed.** One rendition lost the datagram in which a key frame began, and two seconds were in no rendition. After de27dab2 the second before the loss
still lacked a picture.

**Cause.** The pacer skipped what had waited for that rendition, which de27dab2 mended. And the demuxer dropped the open picture at a hole, even if that had
ended.

**Fix.** None has passed its tests yet.
