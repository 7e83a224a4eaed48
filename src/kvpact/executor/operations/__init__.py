"""Operations: `life.py` takes each from its call to its result, and the rest serve it."""
