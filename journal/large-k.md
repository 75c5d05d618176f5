# Top-1,000 with URL keys
