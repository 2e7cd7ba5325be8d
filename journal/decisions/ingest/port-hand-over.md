# Port hand-over
