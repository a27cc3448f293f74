# N207: `status` says that a run could start while the only tower cannot write

Status: open, with no case
Found by: an independent tester, a model, at 673c98f4.

One tower is down, and the other's disk takes nothing. `run` exits 4 and names that tower, but `status` exits 0 and lists it as ready. It does the same for a host that lacks `layercast-receiver`.

By reading, `could_serve_a_run` goes by `trouble_of`, which leaves out the node's `obstacle`. A tower names its disk only there. No fix was tried.
