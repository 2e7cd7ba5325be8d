# Fewer bytes
