"""A whole cluster in namespaces on one machine, and faults to strike it with."""
