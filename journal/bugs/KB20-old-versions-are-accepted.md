# KB20: `find_package(Layercast 0.5)` accepts 0.8

Status: open

Found by: a check of the promises, by a model.

**How it showed.** A program that asks for 0.5 is given this library, although 0.6 changed the interface.

**Cause.** The version file has `SameMajorVersion`.

**A fix to try.** `SameMinorVersion` would also refuse the 0.6 and 0.7 that the example and programs for e09af1e2 ask for. A version file of our own could
accept just those. It was not tried.

**Test.** The case in tests/cases/library/test_versions.py.
