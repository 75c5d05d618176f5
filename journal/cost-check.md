# The check of costs
