# V380: A test of the page's advice needs a fast machine

Status: fixed
Found by: the whole CI, at 092e7c20.

- Showed: `test_it_holds_through_any_kind_of_event[trace]` pasted no advice, and its replay was `broken`.
- Cause: the search took 27 s of CPU on a busy machine, and a page gives it about 20 s. 1033be44 took as long, and 0.6.0 gave it up there too.
- Fix: if that one search is given up, the test runs `layercast advise`, as the note tells its reader. The replay must still be `kept`.
- What failed: the first mend let every test of the file fall back so. An independent reading found that weaker than needed, since the next longest search takes 11 s.
- Cost: on a slow machine, this test does not read the trace's advice from the page.
