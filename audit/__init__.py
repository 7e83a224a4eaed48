"""An outside check of the promises, through the public API and the command line alone."""
