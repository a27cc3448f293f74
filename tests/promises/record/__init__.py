"""Records what a running cluster airs, commits and acknowledges."""
