"""Checks Layercast's promises from outside: see docs/internals/testing.md.

It shares no code with the product. It speaks the wire formats and runs the commands.
"""
