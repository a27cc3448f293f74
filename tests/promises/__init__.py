"""Checks Layercast's promises from outside: see docs/promises.md.

It shares no code with the product. It speaks the wire formats and runs the commands.
"""
