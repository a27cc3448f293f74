"""A whole match on cheap machines, with every kind of loss that they bring."""
