# Authenticated and encrypted slices
