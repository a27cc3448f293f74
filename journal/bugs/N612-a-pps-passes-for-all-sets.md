# N612: With a PPS and no SPS, `send` broadcasts what nobody can decode

Status: open

Found by: an independent tester, a model.

**How it showed.** `send` joined H.264 whose SPS came only at its start, and whose PPS was repeated. Both ends reported success, and no picture decoded.

**Cause.** `PictureReader` takes any one parameter set for all.

**A fix to try.** Ask each codec for the kinds of set that it needs. It was not tried.

**Test.** The case in tests/cases/live/test_inputs.py.
