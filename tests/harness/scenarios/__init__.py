"""One test module for each numbered bug, and the helpers that only they use."""
