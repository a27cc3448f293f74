"""What the cases share. See docs/internals/testing.md."""
