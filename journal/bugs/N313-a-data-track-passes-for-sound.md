# N313: A data track in the lowest rendition takes the place of the sound

Status: open

Found by: an independent tester, a model.

**How it showed.** The lowest rendition had pictures and a data track, and the top one had AAC. Nobody got sound, and nothing warned of it.

**Cause.** `Gatherer::make_alike` takes any second track for sound.

**A fix to try.** Choose by the tracks' types and descriptors, and keep the data tracks too. It was not tried.

**Test.** The case in tests/cases/live/test_inputs.py.
