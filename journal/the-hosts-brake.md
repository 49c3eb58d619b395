# The hosts' brake
