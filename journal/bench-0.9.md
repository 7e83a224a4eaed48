# The bench of 0.9
