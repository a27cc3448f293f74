"""Holds a recorded history, and the run's outcomes, against each promise."""
