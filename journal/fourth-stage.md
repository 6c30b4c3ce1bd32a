# The fourth stage of 0.11.0
