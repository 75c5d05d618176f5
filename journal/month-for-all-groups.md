# Searches for all groups over a month
