"""What the cases share. See ../README.md."""
